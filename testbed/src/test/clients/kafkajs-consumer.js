// Prints each value that a KafkaJS consumer receives.
// Usage: kafkajs-consumer.js BOOTSTRAP_SERVERS GROUP TOPIC COMMIT_INTERVAL_MS
const { Kafka, logLevel } = require("kafkajs");

async function main() {
  const [bootstrapServers, groupId, topic, commitIntervalMs] = process.argv.slice(2);
  const kafka = new Kafka({
    brokers: bootstrapServers.split(","),
    logLevel: logLevel.WARN,
    logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
  });
  const consumer = kafka.consumer({ groupId });
  process.once("SIGTERM", () => consumer.disconnect().finally(() => process.exit()));
  await consumer.connect();
  await consumer.subscribe({ topic });
  await consumer.run({
    autoCommitInterval: Number(commitIntervalMs),
    eachMessage: async ({ message }) => console.log(message.value.toString()),
  });
}

main();
