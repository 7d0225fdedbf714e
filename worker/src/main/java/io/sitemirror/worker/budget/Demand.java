package io.sitemirror.worker.budget;

/**
 * What a worker asks for.
 *
 * @param rate bytes per second
 * @param backlogged whether the worker would use any higher rate too
 */
record Demand(long rate, boolean backlogged) {}
