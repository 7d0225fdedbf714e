# Link shaper

## Problem

The budget promise is judged on the shaper's counters, in every 1 s window, and lag targets are as low as 25 ms. The shaper
must run without root. That excludes `tc netem`, which was not measured, and leaves a TCP proxy. A proxy sees when it read a
byte, not when the byte was sent, so each of its own pauses looks like a burst of the sender.

## Counting through a stall

`ShaperBenchmark` paces a sender at 400 Mbit/s across a 1 Gbit/s, 90 ms link. The table has the peak 1 s window in Mbit/s, from
three alternating runs of each variant on a shared 32-vCPU machine with a load average of 68 to 228.

| Scenario | Count at read time (`StallDetector.isStalled` always false) | Spread over the stall (chosen) |
|---|---|---|
| Shaper stalls for 300 ms | 519.4, 519.5, 519.7 | 401.2, 402.3, 400.6 |
| Sender bursts 2% of a window | 411.7, 409.9, 409.0 | 409.5, 408.9, 408.9 |
| Neither; the sender's own count in parentheses | 401.9 (402.2), 409.2 (408.5), 401.7 (401.3) | 402.5 (403.0), 401.4 (401.5), 401.2 (409.9) |

A 2 ms tick detects stalls. After a late tick, attribution waits for a quarter of the stall, while socket buffers drain, and then
spreads all bytes uniformly. That removes a false overrun of 30% and still shows a real one of 2%.

It has two costs:

- A sender's burst that coincides with a stall is smoothed too. In the last run above the sender counted 409.9 and the shaper
  401.2. Either the shaper's stall blocked the sender, or both were descheduled; the counters cannot distinguish the two.
- The tick uses 4% of a core for two idle links (1.8 s in 47 s). A slower tick was not tried, because a stall shorter than two
  ticks goes undetected: 4 ms is 0.4% of a window, and 10 ms would be 1%.

Kernel receive timestamps would be exact, but Java 17 and Netty do not expose them.

Bytes are counted when they leave the queue. On a link limited to 400 Mbit/s, the sender wrote 445 to 453 Mbit in its peak second,
because it filled the queue and the socket buffers; the shaper counted 400.4 in all six runs.

## Delay and throughput

Each link has one Netty epoll event loop, and each delivery has its own timer. At a 2 ms round trip the one-way error was 0.14 to
0.17 ms at the median and 1.2 to 2.3 ms at p99. The p99 misses the goal of 1 ms; it has not been measured on an idle machine. One
connection carries 4.0 to 7.3 Gbit/s.

## Cuts

The shaper's kernel keeps acknowledging data during a cut, and that data is released at the heal. With Linux's automatic tuning
this can be megabytes per connection that a real sender could not have written. A fixed `SO_RCVBUF` of 64 KiB, which Linux doubles,
bounds it, and the throughput above includes that limit. Data whose sender closes the connection during a cut is discarded.

## Cutting one worker off from its brokers

Brokers advertise the same addresses to all workers. A listener per worker would need a different `bootstrap.servers` per worker,
but the configuration file is shared. Instead, brokers advertise `localhost`, and `jdk.net.hosts.file` resolves it to a different
loopback address in each worker, where the shaper listens on the brokers' ports. This is off by default, because it adds a proxy to
every local request and needs all of 127.0.0.0/8 to be local, as on Linux. Turn it on for fault tests, not for benchmarks.

## Failures

The first client of the time series failed: Jackson serialized a derived getter that the record's constructor did not accept. The
shaper's own tests ran in-process and missed it. `TestbedCommandIT` now reads the series over HTTP.
