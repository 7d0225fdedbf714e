/** Exchanges the lists of exported topics and ACLs between the leaders of the sites. */
package io.sitemirror.worker.topic.export;
