/**
 * Starts and controls three Kafka sites, their replicator and the link shaper as separate processes on loopback.
 *
 * <p>All state is in the testbed's directory, so any process can control a running testbed. Methods run on the caller's
 * thread; calls that concern different nodes may be concurrent.
 */
package io.sitemirror.testbed.launcher;
