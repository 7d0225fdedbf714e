# An application's record in a copy reaches no other site

No worker can prevent this. Found by reading the documents. Workers report it as `foreign_records`.

Kafka has no read-only topics and cannot remove one record, so only ACLs prevent it. Workers cannot set those: a denial for everyone would deny them too, they do not know the applications' principals, and a cluster may have no authorizer. Mirroring the record would make a copy of a copy, which P3 forbids.
A takeover reads backwards past such records until it finds a copied one; a crashed owner's last batch can lie anywhere among them, and no request returns a producer's last offset.
`OpenSinkBugsTest.copyHoldsOnlyItsOriginsRecordsAfterAnApplicationWritesToIt` is expected to fail.
