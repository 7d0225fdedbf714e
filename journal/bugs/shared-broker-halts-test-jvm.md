# The shared broker halted a test JVM during its exit

**Found by** one run of `mvn verify`, in which all 167 integration tests of the worker passed, and Failsafe then reported "Error occurred in starting fork".

**Cause.** `EmbeddedKafka`'s shared broker runs until the JVM ends. A shutdown hook of Kafka's test kit deletes its log directory, and a broker that notices this halts the JVM with exit code 1.
That run logged nothing after its last test, so its cause is inferred.

**Fix.** The brokers' directories are in `target`, and have no such hook.

**Test.** None in the build. A program that starts the shared broker and delays its own exit by 7 s exited with 1 before ("all log dirs ... have failed"), and with 0 after.

**Cost.** The shared broker's directory remains until `mvn clean`.
