package io.sitemirror.worker.status;

/**
 * A condition that needs an operator's attention.
 *
 * @param kind a constant in snake case, such as {@code partition_blocked}; it becomes a metric label
 * @param subject the topic, partition, group, link or site concerned
 * @param cause what happened, with the relevant values
 * @param fix what the operator can do
 */
public record Problem(String kind, String subject, String cause, String fix) {}
