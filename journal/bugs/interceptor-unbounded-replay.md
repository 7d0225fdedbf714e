# One failed lookup and one seek disabled the interceptor for later moves

Found by an independent test of clients. After an 18 s broker pause and a retry of one record, a later move during a backlog repeated 4,707 of 6,000 records.

During its 60 s back-off, the filter stored each seek with the end `Long.MAX_VALUE`, and nothing lowered that. It now reads the clamped positions once more, stores nothing
if there is none, and replaces an unknown end when its lookups work again.

Test: `ProcessedRecordFilterTest.seekAfterAFailureLeavesNoReplayWithoutAClampedPosition`. Cost: each seek while the positions are unreadable can block for 10 s.
A consumer that stops within 60 s of such a seek leaves the entry until Kafka expires it; deleting the group `__sitemirror.rewinds.<group ID>` removes it.
