/**
 * Decides the role of each local topic, and creates remote and internal topics. Other packages read immutable {@link
 * io.sitemirror.worker.topic.TopicCatalog} snapshots from any thread.
 */
package io.sitemirror.worker.topic;
