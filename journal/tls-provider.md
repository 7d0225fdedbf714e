# TLS provider and handshake

All copied bytes pass TLS on one event-loop thread. One thread keeps the pacer free of locks, provided that it is fast enough.

One unpaced loopback connection with messages of 128 KiB, three alternating runs on a busy machine:

| Stack | MB/s | MB per CPU second, both ends |
|---|---|---|
| BoringSSL and epoll | 774, 1,098, 1,032 | 447, 506, 487 |
| JDK 17 TLS and NIO (the fallback) | 613, 637, 642 | 301, 307, 281 |

The two parts were not measured separately. Either stack exceeds the 500 MB/s of a 4 Gbit/s link.

- **A plaintext preamble precedes TLS.** The server must know the link before it sends its certificate, or handshakes would
  escape the budget. The preamble also turns a version or `tls.enabled` mismatch into a clear message. It is repeated inside TLS.
- **Credentials are tested by a handshake with themselves.** One check finds a wrong key, issuer, validity or key usage, so a
  rotation that has replaced only one file is never used.
- **The client waits for the server's `OPEN`.** That costs a third round trip, but in TLS 1.3 a client's handshake completes
  before the server has accepted its certificate.

## Key exchange of control connections

Traces of `chaos` at 4 Mbit/s showed that first flights used most of a worker's reserve of 21 to 42 kB/s whenever its lease was missing. A ClientHello
had 1,475 bytes on the wire, because Netty offers an X25519MLKEM768 key share of 1,216 bytes by default. The server's share adds 1,120. Nobody had looked at why a hello was that large.

| Option | Result |
|---|---|
| Session resumption | Not built. TLS 1.3 resumption still sends the key shares, and a restarted worker has no tickets. |
| One multiplexed connection per pair of workers | Not built. It needs flow control between services, and a restarted worker still needs handshakes. |
| X25519 for all connections | Records would lose their protection against later decryption, for no gain in checkpoint age |
| **X25519 for the control lane** | See below |

Milliseconds until a checkpoint connection across Harbor's link was open, without those that waited for more than 3 s because of an outage. One run each, with different seeds; the second had the busier machine.

| | Connections | Median | 75% | 90% |
|---|---|---|---|---|
| Hybrid key exchange | 497 | 427 | 1,165 | 1,774 |
| X25519 | 330 | 303 | 840 | 1,271 |

Three round trips are 270 ms.
