/** Transposes a payload into columns, which compress better and faster than its rows. {@code ColumnFormat} specifies the format. */
package io.sitemirror.worker.feed.column;
