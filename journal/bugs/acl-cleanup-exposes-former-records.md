# Deleting a deleted topic's ACLs exposed its records in the copies

Fixed, except for later grants at a site that never knew the former topic. **Found by** an independent test of access.

**Symptom.** North allowed an analyst a prefix, and denied it two topics. After their deletion and that of the denials, the analyst read 100 of 100 former records in each copy.

**Cause.** The leader judged a copy's former records by the ACLs that its origin's name has now.

**Fix.** What restricted a topic when it ended stays in force, until the topic is listed in `replication.acl-exempt-topics` or is exported again with the same ID.

| Restriction | What keeps it |
|---|---|
| An imported denial | `FormerDenials` stores it, and keeps it with the copy's literal name. If it restricts a later topic more than the origin does, that is `copy_keeps_denials`. |
| The last imported ACL, in a cluster that allows everyone | A denial of an unused principal replaces it. |
| The copy was withheld | `WithheldReaderTracker` stores the principals. After a recreation the copy waits until they may not read it, because peers would send the former records. |
| The topic and its ACLs are deleted at once | The origin exported the ACLs' removal two seconds before the topic's. `DeletedTopicAcls` keeps the order. |

**Rejected.** Keeping every denial of a copy that has former records needs no stored state, but no denial of a recreated topic could ever be revoked. An expiry by the retention is wrong while a dark site postpones the deletion.

**Cost.** Two kinds of catalog entry with the prefix `v4/`, which earlier releases ignore. One more topic listing in a cycle in which an ACL was deleted.
A tool that deletes a topic's grants before the topic, and then creates both again, looks like a restriction, and can need the exemption once.

**What remains.** An origin's leader that changes within the two seconds exports the old order.

**Tests.** In `CopyAdmissionIT`: `denialOutlastsTheAclsOfItsEndedTopicUntilAnExemption`, `copyOfADeletedTopicDoesNotLoseItsLastAclInAClusterThatAllowsEveryone` and `withheldCopyStaysWithheldAfterARecreationUntilItsReaderIsDenied`. `DeletedTopicAclsTest`.
`TopicReconciliationIT.keepsTheAclsOfACopyWhoseOriginIsNoLongerExported` asserted the deletion of the denial, and now requires the exemption for it.

**Regressions of the first fix,** found by an independent model's test of it.

| Symptom | Correction | Test |
|---|---|---|
| A topic and then its grant were deleted, and both were created again. The grant's removal was exported first, and became a lasting denial. | `DeletedTopicAcls` retains grants too. | `DeletedTopicAclsTest` |
| A withheld topic blocked every later one of its name, although no peer could send its records. | Former readers count only if the topic flows to another target too. With such a peer the refusal remains, also for an empty topic, because a peer lists no copy that it withholds. | `CopyAdmissionIT.formerTopicThatNoPeerGetsWithholdsNoLaterOne` |

`CopyAdmissionIT.emptyFormerTopicWithholdsNoLaterOne` is expected to fail.

## Later grants

With `sync-acls`, a grant for a recreated topic was imported, and covered the former records in the same copy.

**Fix.** When a topic ends, `FormerGrants` stores the principals whose imported grants cover its copy. Any other principal that gets an imported grant is first denied Read on the copy, with `copy_keeps_denials`.
A literal grant to all principals is not imported instead. That ends with an exemption, or by itself once each partition has reached the new topic and deleted the former records (`FormerTopicFinder.mayRetainFormerRecords`), so at once after an empty former topic.

| Option | Verdict |
|---|---|
| End only by an exemption, as for denials | Rejected. After one rebuild of a site, each later application would be refused at all its copies. |
| Deny new prefixed and wildcard grants at the copies of deleted topics too | Rejected. They would cover the topic if it existed, and each new principal would add a denial per deleted topic. They are restricted once the name is reused. |
| Deny an operator's local grant | Rejected. It is the decision of the site that holds the records. |

**Wrong guess.** The first version did not mark its denials. `FormerDenials` took them for the origin's, and kept them for good.
It also takes the fence marker of a partition that the new topic lacks for a former record. An independent model's test got a lasting denial by recreating an empty topic with fewer partitions (`CopyTrimmerIT.entriesAfterTheLastRecordOfASurplusPartitionAreNoFormerRecords`, expected to fail).
Two corrections were undone. `456477ac` ignored the markers, and so ended the restriction while such a partition still awaited a peer's records, which a further test read. `542b07bb` also asked the peers, and that test still read them, presumably because they arrived between the two checks. The needless denial is the smaller harm.

**Cost.** One catalog entry per ended topic with `sync-acls`, and one field of an imported ACL. A new principal cannot read the copies for the former topic's retention, or for good if that is unlimited, unless the topic is exempted.
So it is for all principals if a tool deletes the grants more than a cycle before the topic.

**What remains.** A copy that gets the former records from a peer after its site has missed their topic, or has ended the restriction, knows no former readers. Peers would have to list them.
A prefixed or wildcard grant to all principals cannot be restricted, because the denial would stop the workers.

**Tests.** `CopyAdmissionIT.grantOnARecreatedTopicDoesNotCoverTheFormerRecords`, which was an expected failure, and `CopyTrimmerIT.retainsFormerRecordsUntilTheLastOneIsDeleted`. `grantDoesNotCoverAFormerTopicThatOnlyPeersHaveKnown` is expected to fail.

