/** Connects the store, recorders and translators of a worker to its brokers. */
package io.sitemirror.worker.offsetsync.service;
