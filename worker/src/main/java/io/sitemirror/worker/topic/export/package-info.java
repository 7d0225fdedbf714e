/**
 * Exchanges the lists of exported topics and ACLs between the leaders of the sites.
 *
 * <p>A leader sends {@code ExportUpdate} messages of {@code topic.proto} on the {@code TOPICS} service: its full list
 * of up to 100,000 topics, and then changes.
 */
package io.sitemirror.worker.topic.export;
