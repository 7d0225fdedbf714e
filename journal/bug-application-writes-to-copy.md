# An application's record in a copy reaches no other site

Open. Found by reading the documents. Workers report it as `foreign_records`.

Kafka has no read-only topics and cannot remove one record, so only ACLs prevent it. Mirroring the record would make a copy of a copy, which P3 forbids.
A takeover reads backwards past such records until it finds a copied one; no attempt was made to shorten that.
`OpenSinkBugsTest.copyHoldsOnlyItsOriginsRecordsAfterAnApplicationWritesToIt` is expected to fail.
