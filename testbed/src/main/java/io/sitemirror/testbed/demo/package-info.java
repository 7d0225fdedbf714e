/** The {@code demo} command: the main job as one scenario, which runs on the command's thread. */
package io.sitemirror.testbed.demo;
