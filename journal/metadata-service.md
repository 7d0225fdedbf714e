# One metadata service

## Problem

Eight mechanisms dealt with frozen brokers, most of them once per event loop and after a timeout of a second. A worker held up to 166 connections to one
broker in `bench failures` with five brokers, and a request on a refused connection failed (`RefusedConnectionIT` fails on a0effeb).

## Options

| Option | Outcome |
|---|---|
| Share all topic metadata | Not built. Each loop's produce and fetch checks depend on when its own metadata was requested. |
| Poll every broker | Not built: 200 requests/s per worker with 40 brokers. |
| **Poll two brokers, and publish the broker list and one preferred broker** | 10 requests/s. In its unit test, a frozen broker is replaced within 0.6 s, and a fence is seen within 0.2 s. |

It replaces six mechanisms: the bootstrap probe, the responsive brokers, the stall monitor, the fetchers' leader check, and the removal and refresh of
cached coordinators. Two remain. Stock clients need a short request timeout, and the coordinator cache still follows the loop's metadata.

For connections, a limit that all loops share would have let the first ones starve the commits. Folding many indexes onto few sockets would have broken
the rule that a batch uses the connection on which its leader epoch was confirmed. The ranges are therefore static, and add up to 48. Their effect on
throughput at the full load has not been measured.

## Measurements

`bench failures --brokers 5`, single runs on a machine that was shared with other testbeds. The second and third runs also have the new position transactions, so
they do not show what the service gains by itself. Figures are maximum checkpoint ages.

| Build | Load average | Kill | Freeze | Site's return |
|---|---|---|---|---|
| a0effeb | Not recorded | 12.8 s | 11.9 s | 7.8 s |
| The service, with a0effeb's position transactions | Up to 240 | 15.4 s | 38.6 s | 21.0 s |
| Second run | 30-100 | 10.9 s | 11.6 s | 5.7 s |
| Third run | About 100 | | | 16.8 s |

In the first run's freeze, applications' transactions stayed open for 25 s. In the second run, positions without a replica on the failed broker still reached 10.1 and 10.6 s.

## Wrong guesses

- A fixed 300 ms replaces the preferred broker again and again if latencies vary, and each replacement closes a connection with lookups in flight. It now doubles.
- A site's return was expected to wait for the workers' group. In the third run the translators were first asked 4.7 s after the assignment, and needed
  3.6 s more for metadata, log starts and the validation of maps. None was seen to wait for the sync topic. Resuming the previous assignment was not built.
- The age at a site's return followed the end of copying within 1.4 s in five runs, which suggested that clamped positions were not stored. A trace of single positions
  on the loaded machine showed otherwise: their writes were planned 7-14 s after the assignment, but their first transaction never completed, and its successor did 25 s later.
- The ranges added up to 48, but 49 and 50 were measured. Grouping the sockets by selector showed an Admin with two: an unused one does not wake to close its bootstrap connection.
  With a shorter metadata age, one run at a load average of 300 still peaked at 49.

## Separate machines

be4afae with 12 brokers, two runs. Positions without a replica on the failed broker reached 7.0 and 3.7 s after a kill, and 10.4 and 3.4 s after a freeze; a0effeb had 10.4 and 11.7 s
in one run. In the better run, the broker had no replica of `__consumer_offsets`. The cause of the 10.4 s was not traced. By its timers, the switch from offset syncs to headers adds about 0.7 s.
