/**
 * Migration from MirrorMaker 2: converts its configuration, adopts its remote topics, and writes its checkpoint and
 * heartbeat formats. The adopter runs on the topic reconciler's thread, and the compatibility topics have their own.
 *
 * <p>Adopted records have no origin header, so a peer's stream cannot carry them. If their origin is lost, the leader of a site
 * that creates the copy fetches them from a peer with {@code AdoptedRecordTransfer}, and adopts them in turn. Only then does the
 * copy become writable.
 */
package io.sitemirror.worker.migration;
