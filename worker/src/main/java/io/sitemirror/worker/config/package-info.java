/** The configuration file as immutable records, with its reader, its reloading and its generated reference. */
package io.sitemirror.worker.config;
