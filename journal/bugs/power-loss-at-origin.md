# A site that loses power loses acknowledged records

Open; a mirror cannot fix it. Found by the [power-loss test](../power-loss.md).

Kafka acknowledges a record that is only in its replicas' page caches. Workers see it after that acknowledgement, and P1 forbids them to delay it. Only `flush.messages=1` at the origin prevents the loss.
`LogContinuityIT.acknowledgedRecordIsOnDiskUnderTheDefaultFlushSettings` compares a broker's flushed offset with the acknowledged one, and is expected to fail.
