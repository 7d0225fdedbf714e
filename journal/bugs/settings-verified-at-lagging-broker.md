# A broker that was behind the controller could confirm outdated ACLs

Fixed for one such broker. **Found by** a review of the code. It was not reproduced on real brokers.

**Cause.** After each fetch the sender compared the ACLs and `cleanup.policy` with one broker's answer. A broker answers from its own metadata, also in the 9 s between losing the controller and being fenced.
Records that followed a revocation could then reach a copy that the revoked principal reads.

| Option | Verdict |
|---|---|
| Ask the partition's leader | Exact, but 40 brokers mean 40 listings per round. One listing of 10,000 ACLs already adds 65 ms. |
| Compare the brokers' metadata offsets with `DescribeQuorum` | A request to the controller every 5 ms per worker, and a fetched offset is not an applied one |
| **Require the same answer from two brokers** | `BrokerPair` replaces a broker that differs, fails or is silent. |

**Cost.** Twice the lookups, for compacted topics and with an authorizer; the added lag is unmeasured. A frozen broker of the pair holds such topics for 500 ms once. With only two brokers, they wait until a failed one is fenced.

**What remains.** Two brokers that are behind at once, as in the milliseconds in which every broker applies a change.

**Test.** `BrokerPairTest`.
