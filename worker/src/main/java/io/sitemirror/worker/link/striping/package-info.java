/** Spreads one ordered connection over several sockets. Each connection belongs to the executor of its handler. */
package io.sitemirror.worker.link.striping;
