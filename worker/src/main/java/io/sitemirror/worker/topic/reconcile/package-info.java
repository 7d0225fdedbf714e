/** The leader's reconciliation cycle: lists the local topics, then creates and updates copies and ACLs. */
package io.sitemirror.worker.topic.reconcile;
