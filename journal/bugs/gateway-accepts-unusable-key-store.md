# A gateway adopted a key store with which no handshake succeeds

**Found by** an independent model's test of certificate renewals.

**Symptom.** After a store with the wrong key, or without one, replaced the old one, every new connection failed. `/ready` answered 200, and no problem was reported.

**Cause.** Kafka's `SslFactory` only parses the store.

**Fix.** A listener's context must complete a handshake in memory, as the workers' credentials already had to. Otherwise the start fails, or the previous store stays with `tls_files_invalid`.

**Test.** `TlsContextTest.keyOfAnotherCertificateIsRefusedAtTheStartAndAtAReload` and `listenerWithoutAKeyIsRefused`.
