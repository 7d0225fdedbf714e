# Renewed broker credentials and wrong protocols

## Problem

Three ordinary deployments failed with `023d4171`:

| Deployment | Result |
|---|---|
| A key store is renewed in place | Kafka's clients read it once. After the former certificate expired and a broker restarted, nothing was copied, and `/health` was 200. |
| Kafka's OAuth handler | The worker exited: kafka-clients 4.4 needs jose4j for its default validator, and does not declare it. |
| A TLS port without `security.protocol` | A TLS alert begins with `15 03 03 00`, which a client reads as a response of 352 MB. The only message was an `OutOfMemoryError`. |

## Renewal

| Option | Verdict |
|---|---|
| Report `config_needs_restart` | The copying still stops unless somebody acts. |
| Exit, and let the supervisor restart the worker | A mounted secret changes for all workers at once, so the whole site would restart. |
| An `SslEngineFactory` that rereads its files | It covers no password, and conflicts with a user's own factory. |
| `SslFactory.reconfigure` | Only for TLS, and it refuses a certificate with another subject. |
| **Replace the channel builder of each event loop, and each stock client** | Chosen. It covers every mechanism, and stock clients were already replaced after a clock step. |

Kafka shares one `LoginManager` among clients whose `sasl.*` properties are equal, so a changed JAAS file or plug-in property would have kept the old login.
A counter in a `sasl.*` property forces a new one.

The worker logs in with the new credentials before it uses them, because operators change the file and the brokers in either order. Open connections are left alone: closing
them would interrupt copying for no gain, since the broker has already authenticated them.

A stock client that is created while a rejected key store is on disk reads that file. That lasts until the file is corrected, and the problem names it.

## Protocol

The stock clients accept no limit on the response size, so the worker cannot bound their allocation. It probes the bootstrap servers before it creates them, and every 500 ms
for as long as none has answered. The probe first speaks the configured protocol, so a correct deployment causes no failed authentication at the brokers. It sends a
SASL handshake to a listener that should have none only after that listener has closed a metadata request, because other Kafka implementations may list mechanisms regardless.
One matching server overrules the others, since a client also moves on to the next bootstrap server.

Not tested: Kerberos, Amazon MSK IAM itself, and the renewal of a JAAS file.
