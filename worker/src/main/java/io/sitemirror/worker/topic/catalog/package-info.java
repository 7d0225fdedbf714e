/** Stores the role of each local topic in the catalog topic, which every worker follows. */
package io.sitemirror.worker.topic.catalog;
