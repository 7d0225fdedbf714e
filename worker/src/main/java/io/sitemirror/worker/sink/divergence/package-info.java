/**
 * Finds where copying continues after the origin has lost a part of its log.
 *
 * <p>At each subscription the origin compares the target's last record and history IDs with its log. If it no longer
 * has that record, it names its last record before the target's position, and the target looks for that one in the
 * copy:
 *
 * <ul>
 *   <li>If the copy has it, copying continues.
 *   <li>If the copy has another record there, or history IDs suggest a restore, the target reports
 *       {@code origin_diverged} and resumes after the last common record.
 *   <li>If retention or compaction may have removed it and nothing suggests a restore, the target reports
 *       {@code origin_unverified} and continues.
 * </ul>
 */
package io.sitemirror.worker.sink.divergence;
