# A crashed owner's last records are copied again if they are deleted first

Open. Found by the position simulation. Retention or `DeleteRecords` removes the last copied records before they are in the offset syncs, which are up to 200 ms behind.
The next owner copies them again, with `possible_duplicates`. That report is lost if the shard moves again before the first append.

The leader's producer state outlives deleted records, so its sequence could count them. That needs the sequence in every stored progress, and the state stored before each fence.
It would remain partial: the broker expires that state within 10 minutes of a batch with old timestamps, which is the usual cause of so early a deletion, and a wrong count loses records. It was not attempted.
Storing each batch's intent before its append would add a write to every batch, and still not decide: once the offsets are deleted, the log end is the same whether that batch or an application's records took them.
`OpenSinkBugsTest.copiesOnceIfACrashedOwnersLastRecordsAreDeleted` is expected to fail.
