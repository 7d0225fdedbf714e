/**
 * The {@code bench} command, and {@link io.sitemirror.testbed.bench.Experiment}, which joins a testbed, a load and the
 * checker for any scenario.
 *
 * <p>A scenario runs on the command's thread. One more thread samples lag and prints progress.
 */
package io.sitemirror.testbed.bench;
