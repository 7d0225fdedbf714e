# Deleting a copy during its transfer leaves it without the adopted records

**Found by** an independent test of the transfer of adopted records, on real processes.

**Symptom.** With `auto.create.topics.enable=true`, a copy was deleted during its transfer, as `adoption_deferred` advises. It ended with 20 of 12,020 records, and `records_only_at_peer`.

**Cause.** The transfer's producer made the brokers create the topic with default configs. Such a topic got no transfer, and became an ordinary copy because it was empty.

**Fix.** The leader gives an empty reserved topic the configs and partitions of a copy, and the transfer then runs. That also covers a topic that an application's client has created in that time.

**What remains.** A transfer that asks for a partition which the new topic lacks waits for 60 s before the next one starts. By reading, the former producer can append to the new topic first. That is reported as `topic_name_collision`, and a second deletion resolves it.

**Test.** `PeerAdoptionIT.copyThatTheBrokersRecreateWithDefaultConfigsGetsAllAdoptedRecords`.
