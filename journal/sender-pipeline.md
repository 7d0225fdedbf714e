# Filling the link from a saturated machine

## Problem

At the full load, a recovery used 68-86% of the budget, and CPU profiles were flat. A temporary sampler of each sender's state showed
what they could not: the source thread used a third of a core, and its connections waited for it.

## Steps

One run each, on different hosts, whose speeds differ by about 10%. The percentages are those of senders with a backlog.

| Step | Encoding or waiting for the event loop | Waiting for credit, to Harbor | Recovery per outage |
|---|---|---|---|
| Compression on a thread pool, 256 KiB per job | 90% | 15% | 0.36 (40 s outage) |
| Payloads that grow to 1.2 MB; reused buffers; [a checker without pauses](benchmark-overhead.md) | 70% | 45% | 0.29 (40 s) |
| 12 bulk produce connections instead of 4; a better rule for [splitting](frame-splitting.md) | 72% | 15% | 0.252 |
| Three jobs in flight per connection | 39% | 43% | 0.255 |
| [Deferring live partitions](backlog-order.md), same host as the previous row | 46% | 30% | 0.227 |
| A minimum window for hot partitions; thread priorities | 54% | 25% | 0.216 |

Wrong guess: a thread pool alone was expected to help. With all cores busy, each handoff takes milliseconds, and one small job per
round trip limited a connection to 40 MB/s. Pipelining by itself only moved the wait to the target.

Three alternating runs before and after the last four rows (8efaed8, 40abc2f), both with thread priorities, took 16.0, 14.2 and 14.3 s
against 12.2, 11.9 and 12.1 s.

## What remains

The budget's use fell slightly, to 79-80%: with a higher ratio, the same machine must move a third more records to fill the link.
The machine has 3 idle vCPUs, and a worker's collections pause it for about 5% of the time, which a token bucket cannot recover.

A drain of random records is flat too: source, sink and link threads take about a quarter each, and a record is copied about ten
times between the brokers. Kernel and TLS take about a third of 11 µs, which exceeds the 2.9 µs of the 350 MB/s target by itself.
Pooling the sink's blocks would remove one allocation. It was not built, because a batch of an ended generation may be encoded after its blocks are released.
