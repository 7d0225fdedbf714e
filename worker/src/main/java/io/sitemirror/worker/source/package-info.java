/**
 * The origin's end of the data lane: it serves the subscriptions of other sites from the local logs and holds no
 * durable state. Everything runs on one scheduler, which is also that of its log reader.
 */
package io.sitemirror.worker.source;
