# An exception that depends on data would end each owner of its shard

Open; no fix was attempted, and no such input is known. Found by reading the journal.

An unexpected exception [ends the worker](fault-handler.md), because its state can be partly updated. A quarantine after repeated exits needs the partition that caused them, but frames, fetches
and produce requests each mix many partitions. `OpenSinkBugsTest.exceptionInOnePartitionDoesNotEndTheWorker` injects one, and is expected to fail.
