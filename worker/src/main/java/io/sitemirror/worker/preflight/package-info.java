/** The checks of the {@code check} command. They run on the command's thread and change nothing. */
package io.sitemirror.worker.preflight;
