# Threads and broker access

**Problem.** The sink needs a producer ID and epoch of its own choosing, the translator needs `TxnOffsetCommit` for many
groups in one transaction, and the exporter needs batch-level producer IDs. No stock client offers these. Protocol logic
must also run unchanged in a simulation. This decision was made by reasoning; the alternatives were not built.

| Option | Assessment |
|---|---|
| Kafka requests on Netty, sharing the link's threads | Saves one thread handoff per frame, but TLS, SASL and reauthentication to brokers would be our code. |
| One `NetworkClient` thread for the whole worker | Fewest connections, but compressing a backlog would delay heartbeats and checkpoints. |
| One `NetworkClient` thread per component (`KafkaEventLoop`) | Chosen. Each component's state has one owner thread and needs no locks. Handoffs happen per frame, not per record. |

**Callbacks, not futures.** `CompletableFuture` and `NetworkClient` both swallow an exception thrown by a callback, which
would leave a state machine stuck while its worker keeps its shards. `BrokerClient` queues callbacks as loop tasks, and
an exception there ends the process, so that another worker takes over.

**Several connections to one broker.** A broker handles one request per connection at a time, so a long poll or an
`acks=all` write blocks everything behind it. `NetworkClient` keys connections by the node's ID string and also parses
that string as the broker ID, so `7`, `07` and `007` are three connections to broker 7.
