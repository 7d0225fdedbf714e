/**
 * The seeded load: producers, consumer groups and the readers that feed the checker.
 *
 * <p>{@link io.sitemirror.testbed.load.Workload} is the entry class, and one thread controls it. Each stock client has
 * its own thread. Each site has one event loop for lightweight commits and position fetches.
 */
package io.sitemirror.testbed.load;
