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
