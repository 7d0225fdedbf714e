# A seed passed unread records after a recreation

**Found by** the independent test of positions. A stopped group skipped 900 of 900 records that only the copy held.

**Cause.** The seed named the start of the new topic, which follows the old records in a copy.

**Fix.** The seed keeps the last position in the former topic. Rejected on paper: an empty gap list, which gives every later group all old records.

**Test.** `GroupLifecycleTest.seedOfARecreatedTopicStaysBeforeTheUnreadRecordsOfItsCopies`

**Cost.** None known.
