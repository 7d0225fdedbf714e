# A topic that the workers may not describe is not reported

Open; Kafka allows no fix. Found by reading the documents. A metadata response omits the topic, exactly as if it did not exist, and hiding a topic is also a legitimate way to exclude it.
A topic that was once visible is reported, because its name is known.
`TopicReconciliationIT.reportsATopicThatTheWorkersMayNotDescribe` is expected to fail.
