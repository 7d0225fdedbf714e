# Unexpected exceptions

## Problem

The design says that an unexpected exception ends the worker, because its state can be partly updated and another worker can
take over in under a second. Simulations behave that way: the exception fails the seed. Production did so only on the Kafka event loops.

| Where the exception was thrown | What happened in `a0effeb` |
|---|---|
| A connection's handler | A warning, and the connection closed |
| A task or timer of the link thread, or of Netty's global executor | Logged |
| A channel handler or a connect listener | The connection closed, or Netty logged it |
| A periodic task | The JDK cancelled the task silently, so configuration reloads or status samples ended |
| A stage of a `CompletableFuture` | Dropped |

## Options

| Option | Result |
|---|---|
| Restart only the failed component | Each needs a tested teardown from any intermediate state. A process exit already has one. |
| Pass a handler object to every component | Another constructor parameter everywhere, with one implementation |
| Forward to the thread's uncaught exception handler | Chosen. The worker already installs one, and tests can replace it. |

## Exceptions to the rule

Making everything fatal turns a parsing mistake into a way to stop a site. I did not think of the first two of these until I listed
what the old catch blocks had been hiding.

- A request or response above the link's message limit threw `IllegalArgumentException`. It now fails only that request.
- The digest service refused requests with unchecked exceptions, for example before its catalog was loaded. They are now `IOException`s.
- Failures in a Netty decoder, or before a peer is authenticated, only close the connection.
- An HTTP request changes no state and is not authenticated, so its failure only ends that request.
