# Rebuilt batches exhausted the gateway's heap, and exceeded `fetch.max.bytes`

**Found by** two independent models' tests with librdkafka consumers.

**Symptom.** 300 slow consumers of a compressed, transactional copy ended the gateway with an `OutOfMemoryError`. A consumer with a lowered `receive.message.max.bytes` refused every response.

**Cause.** A batch that spans an origin's marker needs new offset deltas, and was rebuilt without compression. The memory budget and the client's limit applied only to the compressed input.

**Fix.** `BatchRebuilder` compresses with the batch's codec. `ResponseLimit` applies the client's limit to the output, with Kafka's exception for the first batch. The heap bytes of a response are charged to the budget until it is written.

The first attempt used Kafka's stream compressor, and librdkafka then refused the batches as invalid: its guess of the decompressed size passed its limit. The workers' `BatchCompressor` declares that size.

| Rejected by reasoning | Why |
|---|---|
| Only charging the uncompressed bytes | A first batch could still exceed the client's limit for good. |
| Cutting the uncompressed batch at the limit | Each fetch would decompress the whole batch again, and one large record could still exceed the limit. |

**Cost.** The event loop compresses each rebuilt batch; that is not measured. Batches with consecutive offsets are still patched in place. One batch per event loop is decompressed outside the budget, up to 128 MiB.

**Test.** `FetchCursorTest.rebuiltBatchKeepsItsCodecAndAboutItsSize` and `batchesBeyondTheLimitAreLeftForTheNextFetch`; `FrameTest`.
