/** The classic group protocol behind a narrow interface. Each client is confined to one event loop. */
package io.sitemirror.worker.kafka.membership;
