# A commit of the unchanged offset does not end the dropping (unavoidable)

Found by an independent test of clients. A consumer that started on a clamped position followed the manual, and committed that offset without a leader epoch to receive the
processed records again. It received 0 of 7,286.

A translation has no leader epoch, so every consumer that has not fetched yet commits exactly these bytes for an idle partition. Neither the log nor `onCommit` can tell the two apart.
Ending the dropping for both would disable the interceptor whenever a consumer starts before the backlog arrives. The manual now gives a procedure that is unambiguous: store the replay's end.

Test, expected to fail: `UnclampedPositionTest.commitOfTheUnchangedOffsetEndsTheClampedPosition`.
