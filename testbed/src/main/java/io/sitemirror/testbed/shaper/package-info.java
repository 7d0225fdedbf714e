/**
 * An unprivileged TCP proxy that models the links between sites: delay, rate limit, cross traffic, loss and outages.
 *
 * <p>Each link and all connections across it belong to one Netty event loop. {@code ShaperClient} controls the shaper
 * process over HTTP and is thread-safe.
 */
package io.sitemirror.testbed.shaper;
