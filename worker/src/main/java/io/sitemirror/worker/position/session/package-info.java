/** The broker I/O of a position shard: fencing, transactions and offset commits. */
package io.sitemirror.worker.position.session;
