/** The configuration file as immutable records, with its reader and its reloading. */
package io.sitemirror.worker.config;
