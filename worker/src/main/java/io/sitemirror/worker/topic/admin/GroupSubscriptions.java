package io.sitemirror.worker.topic.admin;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** What the workers know about the subscriptions of groups, also of those that run at other sites. */
@FunctionalInterface
public interface GroupSubscriptions {
    /** Returns, by group ID, the topics in which it has only seeds and that its subscription is known not to match. Blocks. */
    Map<String, Set<String>> findUnmatchedTopics(Collection<String> groupIds) throws IOException, InterruptedException;
}
