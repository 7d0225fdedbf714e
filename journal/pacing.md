# Pacing and overhead accounting

## Problem

The budget counts packets, but a process controls only socket writes. Headers add 3.6%, and acknowledgements of a saturated
opposite direction 1.8%. The kernel also retransmits, and sends buffered bytes late.

## Decisions

- **Pace above TLS, gate below it.** Messages are cut to the admitted size before encryption, so a receipt never waits behind
  data. Pacing ciphertext alone would deadlock two peers that each wait for a receipt. Handshake bytes pass the same gate.
- **Model first, then correct.** Each write is charged for an MTU of 1500. Every 5 ms of traffic, `TCP_INFO` gives the real
  bytes and segments, and any excess becomes a debt.
- **IP bytes.** With 14 bytes of Ethernet header in the model, the peak was 95.7% in IP bytes; without, 97.2%.
- **A sliding window for the reserve.** Reconnecting needs about 45 KB at once, and a 10 ms bucket of the reserve holds 0.8 KB.
- **Reset on close, and 16 KiB of `TCP_NOTSENT_LOWAT`,** so that no buffer outlives its lease.

## Packet-level measurements

Two network namespaces joined by TUN devices with delay and random loss; IP bytes counted before the loss; TLS; 400 Mbit/s;
both directions saturated by the transport alone. One run of 20 s each, mean of the last 12 s, both directions given. The
32-core machine had a load average of 75 to 190, so the means are pessimistic and small differences mean nothing.

| Round trip | Loss | Connections per direction | Worst second | Mean |
|---|---|---|---|---|
| 90 ms | 0 | 9, CUBIC | 97.2% | 91.7%, 91.5% |
| 90 ms | 0 | 9, BBR | 97.1% | 90.0%, 91.3% |
| 180 ms | 0 | 9 | 97.2% | 95.8%, 95.3% |
| 90 ms | 0 | 1 | 81.2% | 76.2%, 75.6% |
| 180 ms | 0 | 1 | 44.1% | 42.7%, 42.4% |
| 90 ms, 10 Mbit/s | 0 | 9 | 95.4% | 93.7%, 93.0% |
| 90 ms | 0.1% | 9 | 93.4% | 87.2%, 88.6% |
| 180 ms | 0.1% | 9 | 91.7% | 80.7%, 81.0% |
| 90 ms | 1% | 9 | 93.3% | 87.2%, 87.8% |
| 180 ms | 1% | 9 | 56.7% | 28.8%, 39.8% |
| 90 ms | 1% | 1 | 43.4% | 23.2%, 33.3% |

The rate of a single lossless connection matches the 4 MiB of `tcp_wmem` per round trip. Lossy connections started with CUBIC
and changed to BBR; by the Mathis formula, a loss-based control would reach about 1.6 Mbit/s each at 1%. BBR is not forced
from the start because its pacing and its periodic RTT probe should delay steady traffic, which was not measured.

## Loss recovery is not queueing

In the runs above, a lost segment delayed receipts by one or more round trips, and the delay back-off reduced the rate. A
retransmission now widens its tolerances by three TCP round trips for 2 s. The machine's load was falling during these runs,
which explains an unknown part of the gain; a repeat of the old code at 180 ms and 1% gave 40.5% and 37.8%.

| Round trip | Loss | Worst second | Mean, 9 connections |
|---|---|---|---|
| 90 ms | 1% | 97.3% | 95.6%, 96.1% |
| 180 ms | 0.1% | 97.5% | 94.1%, 95.1% |
| 180 ms | 1% | 97.5% | 93.2%, 94.6% |
