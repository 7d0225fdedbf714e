/**
 * The TCP implementation of {@link io.sitemirror.worker.link.Transport}. One event-loop thread owns all sockets and
 * pacers. Auxiliary threads resolve host names and read certificate files.
 *
 * <p>A channel's pipeline, from the socket upwards: {@code SocketGate}, {@code PreambleDecoder} (until the preamble is
 * read), {@code SslHandler}, the frame decoder, {@code Session}.
 */
package io.sitemirror.worker.link.netty;
