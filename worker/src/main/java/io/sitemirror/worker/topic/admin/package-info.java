/** Blocking topic operations on the local cluster, and the creation of internal topics. */
package io.sitemirror.worker.topic.admin;
