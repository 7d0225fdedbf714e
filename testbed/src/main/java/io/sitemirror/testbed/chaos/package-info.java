/**
 * The {@code chaos} command: a seeded plan of faults, and their injection into a testbed under load. The command's thread
 * starts the rounds; each sequence of a round runs on a thread of its own.
 */
package io.sitemirror.testbed.chaos;
