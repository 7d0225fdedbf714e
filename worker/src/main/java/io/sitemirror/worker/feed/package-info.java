/**
 * The wire format of the data lane, and its target end. {@link io.sitemirror.worker.feed.LinkFeed} is confined to the
 * sink's scheduler; an encoder or decoder is confined to the thread of its connection.
 */
package io.sitemirror.worker.feed;
