/**
 * The TCP implementation of {@link io.sitemirror.worker.link.Transport}. One event-loop thread owns all sockets and
 * pacers. Auxiliary threads resolve host names and read certificate files.
 *
 * <p>A channel's pipeline, from the socket upwards: {@code SocketGate}, {@code PreambleDecoder} (until the preamble is
 * read), {@code SslHandler}, the frame decoder, {@code Session}.
 *
 * <p>Wire format, version 1. Integers are big-endian. Each side first sends a plaintext preamble, so that the TLS
 * handshake can be charged to its link:
 *
 * <pre>{@code
 * bytes  field
 * 4      "SMIR"
 * 1, 1   lowest and highest supported version
 * 1      1 if TLS follows; both sides must agree
 * 1      service ID (link.Service)
 * 1, n   length and name of the sender's site, which its certificate must confirm
 * }</pre>
 *
 * <p>Each frame then has one byte of type, three bytes of length, and a payload:
 *
 * <pre>{@code
 * 1 OPEN        the sender's preamble again; the client sends it first, with one more byte to request CLUSTER_ID
 * 2 FRAGMENT    a part of a message
 * 3 MESSAGE     a message of at most 4 MiB, or its last part
 * 4 RECEIPT     bytes received in frames of types 2 and 3 (8), microseconds since the last of them (4),
 *               microseconds that the receiver paused since its previous receipt (4)
 * 5 CLOSE       a reason in ASCII; the receiver closes the socket
 * 6 CLUSTER_ID  the server's Kafka cluster ID; a client that expects another closes the socket
 * }</pre>
 *
 * <p>An idle connection sends a keep-alive every second, and closes after 3 s of silence. A worker then starts a new
 * attempt every 100 ms without waiting for earlier ones, so that it notices a link's return at once.
 */
package io.sitemirror.worker.link.netty;
