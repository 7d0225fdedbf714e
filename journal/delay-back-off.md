# Backing off when the path queues

## Problem

Cross traffic can leave less than the budget. Data then fills the bottleneck's queue, and checkpoints wait in it. A queue
that drains also releases old bytes together with new ones, above the budget.

## Options

- TCP's own round-trip time ends at the first proxy. Receipts in the stream do not, and cost at most 0.5%.
- One rate per worker would let a slow receiver throttle all peers. A window per connection does not.
- A base round trip that expires, as in LEDBAT, rises under lasting congestion. Here it rises only after 2 s at the minimum
  window, and by at most 400 ms.

## Results in `CongestedPathTest` (12 connections, 400 Mbit/s, unbounded FIFO)

| Change | Result |
|---|---|
| Charge only the overdue part of a drained queue; receipts every 25 ms | Worst second 101.7% |
| Charge all of it; receipts every 12 ms | 100.6%, for stalls of 25 ms |
| Count large unconfirmed amounts before a receipt is overdue | At most 100% for stalls of 15 ms to 2.9 s |
| Ignore queues below 15 ms | False charges cost about 1% of the rate; 17.5 ms does not |
| The window only opens or closes | Queueing delay 432 ms with 10% of the budget left, because a write overshot it |
| Cut each write to the window | Below 300 ms |

## Costs

A paused receiver looks like a queue, so scheduling jitter lowers the rate: on an overloaded machine the first seconds of a
packet-level run reached only 55% to 75%. Packet loss looked like a queue too, until retransmissions widened the tolerances;
see [pacing.md](pacing.md).
