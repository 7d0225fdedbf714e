/**
 * Decides which offset each consumer group has at a site. It has no clock and no I/O: {@link
 * io.sitemirror.worker.position.core.GroupMachine} applies events to a group, and the planners are pure functions of a
 * group and a view. One thread owns each group.
 */
package io.sitemirror.worker.position.core;
