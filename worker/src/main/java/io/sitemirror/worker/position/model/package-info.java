/** Checkpoints, their causal versions and the rule that selects the current one. It has no I/O. */
package io.sitemirror.worker.position.model;
