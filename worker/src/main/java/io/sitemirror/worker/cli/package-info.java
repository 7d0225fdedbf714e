/** The commands, and the assembly of a worker from its components. */
package io.sitemirror.worker.cli;
