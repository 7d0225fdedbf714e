# A `latest` group repeats the idle origins at its first restart

Open; no fix was built. **Found by** an independent model's test with stock clients.

**Symptom.** A new group with `auto.offset.reset=latest` read North's records and restarted. It then received all old records of East and Harbor. Java is not affected, because it also commits idle partitions.

**Cause.** An origin without a commit counts as new to a group that has one in another origin, so that [a group which moves behind a gateway](gateway-adoption-skips-unread-origin.md) reads it.
Nothing stored tells the two groups apart: by its OffsetFetch, each subscribes to all origins.

| Option | Obstacle |
|---|---|
| Add the idle partitions to the group's commit | A fetch names no group. With a shared client ID, another group's position would be stored, which skips. |
| Mark commits that pass a gateway | Clients have metadata of their own, and Sarama asks for one partition at a time. |
| The workers store which topics a group subscribed to before its first commit | It would work, but needs a stored field, and OffsetFetch must wait until they have read the generation. |

**Test.** `OffsetFetchHandlerTest.idleOriginOfAGroupThatBeganBehindTheGatewayKeepsItsResetPolicy`, which is expected to fail.
