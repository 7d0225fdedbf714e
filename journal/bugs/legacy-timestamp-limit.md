# Kafka 3.9 rejected old records despite unlimited timestamp configs

**Found by.** An independent test: with `log.message.timestamp.difference.max.ms` of one hour, 0 of 200 records of two hours' age were copied.

**Cause.** `LogConfig.getMessageTimestampBeforeMaxMs` of Kafka 3 takes `Long.MAX_VALUE` for unset and applies the deprecated config.

**Fix.** Copies get `Long.MAX_VALUE - 1`. Setting the deprecated config was rejected, because Kafka 4 does not know it.

**Test.** `CopyConfigsTest.avoidsTheTimestampLimitThatKafka3TakesForUnset`, which failed before.

**Cost.** Each copy is altered once at the upgrade.
