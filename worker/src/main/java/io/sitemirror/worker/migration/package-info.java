/**
 * Migration from MirrorMaker 2: converts its configuration, adopts its remote topics, and writes its checkpoint and
 * heartbeat formats. The adopter runs on the topic reconciler's thread, and the compatibility topics have their own.
 */
package io.sitemirror.worker.migration;
