# Striping and reconnection

## Problem

One socket reached 76% of 400 Mbit/s at 90 ms and 43% at 180 ms, and about 30% at 1% loss ([pacing.md](pacing.md)). After an
outage, the link needed 0.9 to 1.3 s to reach 80% of the budget.

## Sockets per connection

`SO_SNDBUF` is capped by `wmem_max`, so it does not help with default settings. A fixed socket count multiplies handshakes by
the square of the worker count. The sender therefore asks for one socket per MiB in flight.

`testbed/packet-level/run --hot-partition` at 180 ms, limit 6.4 s, one run each on a loaded machine. Each direction has two hot
connections, so a single connection at the full budget, and this load without stripes, are not measured.

| Variant | Recovery | Use |
|---|---|---|
| By bytes in flight, CUBIC until a retransmission (chosen) | 11.3 s | 82–86%; 92–97% in the last 3 s |
| The same, BBR from the start | 11.8 s | 82–84% |
| Also one socket per 8 MiB of backlog, up to 4 (with 6e8a752; not committed) | 11.0 s | 87–89% |

The last gain is within the noise, and costs sockets on every connection with a backlog.

## Reconnection

| Change | Gain at 90 ms, by arithmetic |
|---|---|
| Attempts every 100 ms instead of 250 ms | 75 ms on average |
| Send after TLS, without waiting for the server's `OPEN` | 90 ms |
| Equal shares for the first 350 ms | One handover |

Together they moved the measured ramp from 0.9–1.3 s to 0.8–1.2 s. From about 0.3 s on, the rate doubles every round trip,
which is TCP's slow start from ten segments per socket.

A chaos run at 4 Mbit/s had exceeded the budget by up to 14% in the second after a heal. Dials were charged but not limited,
and a connection with less than 32 KiB in a stalled path went unnoticed. Dials to a dark site are now limited, late handshakes
are charged again, and 4 KiB cause a receipt within 250 ms. Eight link faults then peaked at 89.3%. That run violated P5 before
its first fault (11.8 s for groups' first positions), on an overloaded machine.

## Pauses

A pause of either worker delayed receipts, and the pacer charged those bytes again as if a queue had released them. Workers now
measure their own pauses and report them in receipts. The gain is not measured by itself.

## Handshakes at the end of an outage

`DemoIT` failed P5 on two saturated cores: after the outage, the link carried almost nothing for 5 s or more. The first guess was a missing
lease. The logs showed instead that the shaper, like any TCP proxy, had accepted six attempts per connection, and delivered all their
first flights at once. While a link thread answered them with TLS code that was not yet compiled, its own attempts reported no progress, so
each connection dialed again every 100 ms. In one run, the delayed heartbeats also caused two false evictions.

`demo --outage=10s --step-interval=6s` on two cores of a loaded machine, with debug logs of the link. The rows ran in sequence, not
alternately, and the machine's load varied. In the first row, two runs had huge pages and one a profiler.

| Variant | Recovery, s | Runs with a checkpoint age above 10 s |
|---|---|---|
| Before | 15.3, 19.3, 17.6, 20.3, 14.0 | 1 |
| An attempt waits five times the link thread's queueing delay | 12.2, 15.5, 16.2 | 0 |
| **Also: an accepted attempt closes all others but the oldest** | 8.9, 8.6, 12.0 | 0 |

Waiting 1.5 s instead of 0.5 s after an accepted attempt would also leave two in the proxy. It was not built, because a proxy's own
connection attempt backs off, so the link could stay idle for a second longer.

The five delays are one pass through the queue and a back-off of four. Closing attempts has a cost, which was found by reading and not measured:
a directory connection tries one worker after another, and the kernel of a paused worker accepts like a proxy. If the oldest attempt waits there, a
healthy worker that needs more than 0.5 s for its first answer is not reached until that attempt times out, after 3 s.
