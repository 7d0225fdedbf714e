# Three texts said what was not true, or omitted the cause

**Found by** an operator's drill and independent tests, each once.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `longer_copy_at_peer` advised moving an origin to `lost-sites` that was already there. | The text did not depend on the file. | It then names only the peer. | `PeerCopyTest` |
| A target that was restored while its origin was dark stayed in `longer_copy_at_peer` without a named cause. | It had lost a restriction with its ACLs, and a peer [withholds such a topic](../copy-access.md) on purpose. | The advice names that case and its two remedies. It cannot tell whether the case applies, because the peer does not say so. | `RestrictedTopicTest` |
| The start gate called a rehearsal's group new at all sites, and said that it starts by its reset policy. | No site describes such a group. The status 200 was right. | The text covers both cases. | `HttpEndpointsIT` |

There is no cost.
