# What exit 0 of `failover` means

At a0effeb a group was `ready` whenever nothing remained to wait for. Raised, diverged and seeded positions do not improve
with time, so they counted as ready; one raised group skipped 46,519 records after exit 0.

The verdict now has final states besides `ready`, and two counts that are null unless they are known.

| Question | Chosen | Rejected, by reasoning and without measurements |
|---|---|---|
| Where the verdict is computed | In the command, from position counts that a0effeb's workers also send | In the worker: a site that is being upgraded would give both verdicts |
| Repeats of a seed | 0 if no site has a record after it, otherwise unknown | Always unknown (4e32f3a): a librdkafka group with an empty partition never got exit 0. |
| A conflict that the command resolves | Exit 1 | Exit 0 (4e32f3a): the positions are exact afterwards only because the other site's were discarded. |
| Subscription of a stopped group | The last one that the position owner saw | Inferring it from commits would refuse every `assign()` consumer of one origin. The cost: after a takeover, only the reminder may remain. |
| Recognizing Kafka Streams | A changelog or repartition topic whose name starts with the group ID, and Streams' commit metadata | The assignor's name is gone once the group is empty. Names of mirrored topics alone (4e32f3a) refused group `a` beside application `a-b`, and missed excluded changelogs. |

Two wrong guesses:

- Only the sites with current checkpoints were required to answer. The simulation moved a group to a site during that site's
  cut, and got exit 0 with repeats. Now every site must answer unless `--from` excludes it.
- An origin's end was found by translating an offset beyond it. That result is valid for only 2 s after a lookup, so on real
  brokers `/ready?group=` answered 503 just after exit 0. Repeating the query passed the test, but a query that waits 4 s for a
  dark site would never have seen a result. `findLogEnd` now accepts any lookup made after the group's last commit.

One case still skips after exit 0: a plain subscription to a topic with a single origin, which brokers cannot tell from a
client-side pattern. Refusing it would also refuse every correct consumer of such a topic. Its skips are reported as unknown.

## Rejected groups and inferred rewinds

One commit with an empty group ID kept a site's `/ready` at 503: brokers accept it from a client, but refuse it in a transaction, and the
rejected position raised its shard's age (35 s and rising on the testbed). Leaving rejections out of the age alone would call a site ready
although an ACL rejects every group, so `/ready` fails only if they are the majority, as for stalled partitions.

The independent check saw `failover` exit with 0 before a consumer repeated 64 records. Probably a commit that could have hidden a rewind counted as one, and
the assessment compared the target only with that current checkpoint. Workers cannot tell an intended rewind from an inferred one, so both now
report how far they are behind another site's commit. The cost is exit code 1 after an intended rewind below the position of an earlier move.
