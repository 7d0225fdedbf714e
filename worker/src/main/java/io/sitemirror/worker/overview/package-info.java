/** The reports that span topics, groups or sites: {@code audit} and the views of {@code status}. */
package io.sitemirror.worker.overview;
