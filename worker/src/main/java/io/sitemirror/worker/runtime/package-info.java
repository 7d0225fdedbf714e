/** Threads, clocks and timers. Protocol logic uses only these abstractions, so that it also runs in a simulation. */
package io.sitemirror.worker.runtime;
