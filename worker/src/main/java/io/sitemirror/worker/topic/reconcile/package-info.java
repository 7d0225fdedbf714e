/**
 * The leader's reconciliation cycle: lists the local topics, then creates and updates copies and ACLs.
 *
 * <p>A topic that already has a copy's name is adopted if it is empty, or if its records name the origin's topic ID.
 * With other records it stays unchanged, and is reported as {@code topic_name_collision}.
 *
 * <p>An imported ACL is deleted when its origin deletes it, but a topic's denial only if that admits no further reader,
 * and a group's only once every site that had it has deleted it. A rebuilt site revokes only the ACLs that it has had
 * since, and a restore revokes no denial. An ACL that existed before the import is never deleted. A copy keeps the denials
 * that it had when an origin topic ended, until its topic is exempted.
 *
 * <p>With {@code allow.everyone.if.no.acl.found}, a resource's first ACL locks out every principal without one.
 * Authenticated workers without ACLs of their own therefore grant themselves access to each such imported pattern.
 * Brokers do not disclose that setting's value, so workers test it with a denial on the unused name
 * {@code __sitemirror.acl-probe}.
 */
package io.sitemirror.worker.topic.reconcile;
