/**
 * Spreads one ordered connection over several sockets. Each connection belongs to the executor of its handler.
 *
 * <p>A data connection adds one socket per MiB in flight, up to 16, so that one partition can fill a long link with the
 * kernel's default buffers. On each socket, the client's first message is the connection's ID (16 bytes) and a byte
 * that is 1 on the first socket. Each server message starts with a sequence number (4 bytes) and the socket count that
 * the server requests (1 byte).
 */
package io.sitemirror.worker.link.striping;
