# Independent check of data safety

## Problem

The tests of adoption and size limits asserted configs, and none adopted a topic that MirrorMaker 2 had written under another retention. A model
that had written none of the code therefore replayed the inputs that broke a0effeb against 2c81f26, and counted what a consumer receives.
The same model then made the corrections below, so those have had no independent check.

The testbed had the `small` profile, one Kafka 4.4.0 broker and one or two workers per site, retention checks every second,
`transactional.id.expiration.ms=5000`, `min.insync.replicas=2` and a topic policy. A mock storage plugin enabled tiering, and the policy
refused it for copies. The clients were Kafka's Java clients, kcat and MirrorMaker 2 4.3.2. Each input ran once, on a busy machine.

## Inputs that failed

| Input | 2c81f26 | After the correction |
|---|---|---|
| An adopted unlimited archive, whose origin goes from one day to unlimited and back | 15 of 105 records remain | 105 |
| A tiered origin, and a repartition topic. A group at the target has yet to read 80 records that are ten days old. `DeleteRecords` removes what it has read, and with it the first marker. | 0 of 80 remain | 80; they expire after the group's commit |
| `retention.bytes` of 10 MB with 1 MiB segments; the values shrink from 5,000 to 10 bytes | The origin holds 400,516 records, the copy 203,172 | 403,000 |
| `-salaries` under `exclude:`, without the space | Accepted as a pattern | Refused |
| One replica on brokers with `min.insync.replicas=2` | Only `check` reports it | `copy_durability_lower` |
| No Describe on `__consumer_offsets` (found by reading) | The subject and the fix name `__sitemirror.` topics | They name `__consumer_offsets` |
| An origin enables tiering and unlimited retention together (found by reading) | The untiered copy becomes unlimited | It keeps its retention |

## Inputs that passed

| Input | Result |
|---|---|
| Adoption from MirrorMaker 2, with an origin that has one day, compaction or a size limit | 105 of 105 records each |
| A local topic with the copy's name: republished headers, no headers, records only in its last partition | 50 of 50, and `topic_name_collision` |
| A size limit with values of 0, 100 and 1,000 bytes | The copy holds more records than the origin. A zstd topic did not reach the limit. |
| Worker pauses of 12, 12 and 5 s under load, with current and two-day-old timestamps | 28,174 records each, equal and in order |
| A quiet copy with 30 s of retention | Empty in the same 14 s interval as the origin. This is too short to include a marker renewal. |
| A lookup by time in a backfilled copy | Kafka returns 0. After `reset-offsets` (73ab131), kcat receives record 3,900, as at the origin. |
| 18 other malformed filters; 12 malformed passwords | Refused with the line; no password is printed |
| The file is cut at four positions for 3 to 4 s | The excluded topic reaches no site |
| Foreign records: with forwarded headers, plain, transactional, in an open transaction; then takeovers | 200 of 200 each, and `/ready` is 200 |
| One record of several MB at gzip 9, zstd 19 and lz4 17 | Copied |
| During a link outage: keyless records before `compact` or `compact,delete`; 5 MB records before a lower `max.message.bytes` | All copied |
| 500 groups and `max.connections.per.ip=100`, one worker | Exact positions after 0.5 to 1.1 s. A worker held 47 or 48 connections. Two workers on the clients' address left the clients none. |
| A policy against small segments, tiering or unlimited retention | The first two are omitted, and the third is named |
| `check` against another site's cluster, or with too few replicas | Exit code 1 |
| On e302116 with three brokers: all 32 offset-sync partitions have no leader, and the only worker is killed twice | 6,000 of 6,000 during the outage; an exact translation after it |

Kafka 3.7 as a target was not replayed.

## Decisions

### Unread records

| Option | Outcome |
|---|---|
| `DeleteRecords` up to the lowest position | Exact, but the released ACLs have no Delete |
| Suspend the bound if a position precedes the first recent entry, found by `ListOffsets` | Reads no record, and is exact while only time deletes. I expected it to suffice, but the replay still lost 80 of 80: the lookup found the marker, which `DeleteRecords` then removed. |
| Read the record at each partition's lowest position | Up to one full fetch per partition and scan. Not built. |
| **The lookup, and one read per copy** | 80 of 80 |

A suspended bound is the origin's time less 1 ms. A new leader can thus distinguish it from a copy of a0effeb, which must not be shortened. The
scan fetches every group's offsets each 30 s if any copy has a bound. It ran with 500 groups; its cost is unmeasured.

### Kept retention

Raising an origin's retention during an incident and lowering it afterwards is ordinary, so equal values do not prove that workers derived the
copy's. The leader now stores each kept value in the catalog before it alters the copy. Copies that never kept one have no entry.

### Size limits

The measured factor is right when it is measured. Its slack was one segment, which is ample at 1 GiB and not at 1 MiB. A permanent factor of 8 would
be exact, but multiplies large limits. The slack now has 256 MiB more, within the factor 8. A limit of 100 MB with large records therefore takes about 385 MB at the target.

## Review of takeovers

This was by reading 3dfe155, including the orders of events in which one of the owners runs a0effeb.

| Order of events | Consequence | State |
|---|---|---|
| B claims epoch e. D fences with e+1, and its backfill batch is delayed. B starts e+2, and its scan ignores the lower epoch. | D's backfill ID is never fenced: a duplicate | Reproduced and corrected in f973c8f |
| After a claim marker, an application forwards a later header of the same origin topic | A takeover reads the whole copy first | Open; costs time |
| An application's commit marker at epoch 0 follows the stored tail, and its batch precedes it | Up to 256 `InitProducerId` requests and a delay of 10 s | Open; costs time |

## State of each bug of 023d4171 in records, access and settings

A bug is closed if, with default settings, it no longer happens, only repeats records, or is refused before any harm. Otherwise it needs a proof that none of these is possible.
This table was made by reading the code and the names of the tests, not by breaking each fix again. A row that only delays needs neither.

| Trigger | State | Evidence |
|---|---|---|
| A retention is raised during an outage | Fixed with the Delete ACL | `CopyTrimmerIT.deletesNothingWhileTheOriginIsDarkNorWhatItsRestoreBringsBack`, `TopicReconciliationIT.brokersExpireNoRecordOfACopyThatAnEarlierReleaseLimited` |
| The same without that ACL, while the site has no worker | Proof | [copy-retention.md](copy-retention.md#why-no-design-holds-without-that-acl) |
| A size-limited copy outgrows its factor | Fixed with the Delete ACL. **Open** without it, if a partition receives more than its whole size limit within one round and its records shrink. | `CopyTrimmerIT.followsTheLogStartAfterTheDelayAndAcrossAChangeOfLeader`; the same section |
| A reader lags 7 days behind a tiered or repartition topic; an abandoned group unbounds a copy | Fixed | `TopicReconciliationIT.copiesOfTieredAndRepartitionTopicsKeepOldRecordsUnlessOverridden` |
| An origin deletes records or a topic, and its copies keep them | Fixed; proof for a deleted topic without a time limit | `CopyTrimmerIT.copyOfADeletedOriginExpiresUnlessAnOperatorHasSetItsRetention`, [copy-retention.md](copy-retention.md#a-deleted-origin-without-a-time-limit) |
| An origin stops compacting | Refused until the copy follows. **Open** if it had only just started to. | `ChangedSettingsTest`, [copy-retention.md](copy-retention.md#compaction) |
| Tombstones expire before they are copied | Fixed, or refused above the heap's share. Proof for a key of a lost tail. **Open** for a very short `delete.retention.ms`, and for two lagging targets in turn. | `MissedTombstoneTest`, [missed-tombstones.md](bugs/missed-tombstones.md) |
| An origin denies a principal | Fixed or refused | `CopyAdmissionIT.importsADenialBeforeItCreatesTheCopyAndNoGrant`, `withholdsATopicFromAPrincipalThatItsAllowListOmits` |
| It does so later, or removes a grant | Fixed for later records, and with Alter for earlier ones. Proof without Alter. | `ChangedSettingsTest`, `RestrictedTopicTest`, `CopyAdmissionIT.deniesAPrincipalThatHasLostItsGrantUntilTheOriginAllowsItAgain`, [copy-access.md](copy-access.md#acls) |
| The default filter copies `connect-configs`, `__` topics or a new internal topic of Kafka | Fixed | `CopyAdmissionIT.exportsInternalAndConnectTopicsOnlyWithAnEntryOfTheirOwn`, `PrivateTopicsTest`, `PrivateRecordTest` |
| A topic is hidden from the workers | Reported, and no site counts as complete | `TopicReconciliationIT.reportsATopicThatTheWorkersMayNotDescribe` |
| An application writes to a copy | The move is refused; proof for the write | `ForeignRecordInspectorTest`, [application-writes-to-copy.md](bugs/application-writes-to-copy.md) |
| `verify` passes a copy that lacks retained records | Fixed | `CopyVerifierIT.namesRecordsThatOnlyTheCopyHasDeletedUnlessAnOverrideAllowsIt` |
| `/ready` ignores groups that may skip | Fixed | `ReadinessTest.groupThatMaySkipRecordsNeedsAcceptance` |
| A loss leaves `status` after an hour or a restart | Fixed | `IncidentLogIT` |
| The checkpoint age is too low after a takeover | Fixed | `TakeoverRaceTest.ageCoversADeferredCheckpointThatATakeoverHasLost` |
| `check` passes a site outside every budget, an `include` without a match, one in-sync replica, small offsets segments, or a copy without room for the header | Fixed | `SettingsCheckTest` |
| A schema ID has two meanings | `check` fails | `ClusterCheckIT.failsForEachUnsafeStateUntilItIsCorrected` |
| The brokers' timeouts allow duplicates | Refused | `CopyAdmissionIT.copiesNothingWhileTheProducerExpirationIsTooShort` |
| A worker with another file joins | Refused | `LocalConfigCheckTest` |
| A partly written file exports more | Refused for every prefix of the file in effect. The other two cases equal a complete file, and refusing them would refuse every file of 023d4171. | `ConfigFileWatcherTest`, [start-on-truncated-config.md](bugs/start-on-truncated-config.md) |
| A removed site's positions reach sites without its flow | Fixed, unless it was removed under 023d4171, which stored no flows | `FlowTargetsTest` |
| Credentials are renewed in place; a wrong protocol | Fixed | `BrokerSecurityIT` |
| Kafka's OAuth handler lacks a library | Fixed | `ReleaseArchiveIT` |
| `convert-mm2` drops groups or the authentication, or refuses ordinary layouts | Fixed | `ConnectorConversionTest` |
| An adoption fits both the same origin and a recreated one | Refused | `AdoptionAfterRecreationTest`, `CopyVerifierIT.namesARecordThatTheAdoptedOnesLack` |
| A copy and its origin are deleted in quick succession | Fixed | `TopicReconciliationIT.copyThatIsDeletedShortlyBeforeItsOriginIsNotCreatedAgain` |
| Brokers create `north.scans` at North, and it is copied | Fixed | `CopyAdmissionIT.exportsATopicWithTheNameOfItsOwnCopyOnlyOnceItHasARecord` |
| A crashed worker's last records are deleted before their syncs | Only repeats, and needs an operator's deletion | `DeletedTailTest`, `CopyTrimmerIT.deletesNoRecordBeyondTheStoredMap` |
| A deletion hides a copy's truncation | Fixed, unless an operator deletes records | `HiddenTruncationTest.losesNoRecord`, [deletion-hides-truncation.md](bugs/deletion-hides-truncation.md) |
| A copy is replaced within 1 s | Only repeats a batch | `TopicReconciliationIT.autoCreatedReplacementOfACopyReceivesNoRecordAtOnce`, [batch-in-replaced-log.md](bugs/batch-in-replaced-log.md) |
| The size margin of a tiered origin is too high | Fixed | `TopicReconciliationIT.recordSizeOmitsTheOffsetsInTieredStorage` |
| `__consumer_offsets` is hidden; a quota throttles the workers or delays a batch | Named; the delayed batch is not sent | `TopicReconciliationIT.namesTheOffsetsTopicIfItMayNotBeDescribed`, `ClusterCheckIT.workerNamesAQuotaThatThrottlesIt`, `BrokerClientTest` |
| A failed compression leaks native memory | Fixed | `BatchCompressorTest` |
| A fence never completes; a record exceeds the heap's share; 200 codec changes; a pattern in the file backtracks; an import locks out anonymous workers | Still delay, and are [listed](../docs/known-issues.md) | |

[A review](test-change-review.md) broke three of the linked proofs: for a tombstone in a lost tail, for earlier records without the Alter ACL, and for expiry without the Delete ACL. Those rows are open.
