/** Topics and their copies as immutable values, and the rules for their names and configs. This package has no I/O. Other packages read {@link io.sitemirror.worker.topic.TopicCatalog} snapshots from any thread. */
package io.sitemirror.worker.topic;
