package io.sitemirror.worker.retention;

import io.sitemirror.worker.topic.RemoteTopic;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;

/** Deletes the first records of copies, and knows for which copies the workers lack the permission. */
final class RecordDeleter {
    private final Set<Uuid> permittedIds = new HashSet<>();
    private final Set<Uuid> deniedIds = new HashSet<>();
    private final Set<Uuid> compactOnlyIds = new HashSet<>();
    private final RetentionContext context;

    RecordDeleter(RetentionContext context) {
        this.context = context;
    }

    /** Starts a round. Tests the permission on each of {@code copies} that is not known to have it, by a deletion of no record. */
    void checkPermissions(Collection<RemoteTopic> copies) {
        Set<Uuid> topicIds = copies.stream().map(RemoteTopic::topicId).collect(Collectors.toSet());
        permittedIds.retainAll(topicIds);
        deniedIds.retainAll(topicIds);
        Map<CopyPartition, Long> probes = new HashMap<>();
        copies.stream()
                .filter(copy -> !permittedIds.contains(copy.topicId()))
                .forEach(copy -> probes.put(new CopyPartition(copy, 0), 0L));
        deleteRecords(probes, (partition, failure) -> {});
        compactOnlyIds.clear();
        reportDenials(copies);
    }

    boolean isDenied(RemoteTopic copy) {
        return deniedIds.contains(copy.topicId());
    }

    /** Returns the copies for which the brokers have refused a deletion in this round, for lack of the policy {@code delete}. */
    Set<Uuid> getCompactOnlyIds() {
        return Set.copyOf(compactOnlyIds);
    }

    /** Deletes the records below {@code endOffsets}. A denial is no failure. */
    void deleteRecords(Map<CopyPartition, Long> endOffsets, BiConsumer<TopicPartition, KafkaException> onFailure) {
        Map<TopicIdPartition, Long> requestedOffsets = new HashMap<>();
        endOffsets.forEach((partition, endOffset) -> requestedOffsets.put(
                new TopicIdPartition(partition.copy().topicId(), partition.getTopicPartition()), endOffset));
        context.admin()
                .deleteRecords(requestedOffsets, (partition, failure) -> {
                    if (failure instanceof AuthorizationException) {
                        setPermitted(partition.topicId(), false);
                        return;
                    }
                    if (failure instanceof PolicyViolationException) {
                        setPermitted(partition.topicId(), true);
                        compactOnlyIds.add(partition.topicId());
                    }
                    onFailure.accept(partition.topicPartition(), failure);
                })
                .forEach(partition -> setPermitted(partition.topicId(), true));
    }

    private void setPermitted(Uuid topicId, boolean permitted) {
        (permitted ? permittedIds : deniedIds).add(topicId);
        (permitted ? deniedIds : permittedIds).remove(topicId);
    }

    private void reportDenials(Collection<RemoteTopic> copies) {
        Map<String, List<String>> namesByOrigin = copies.stream()
                .filter(this::isDenied)
                .collect(Collectors.groupingBy(
                        copy -> copy.origin().site(),
                        TreeMap::new,
                        Collectors.mapping(RemoteTopic::name, Collectors.toList())));
        namesByOrigin.forEach((origin, names) -> context.problems()
                .report(
                        "copy_deletion_denied",
                        origin,
                        ("The workers of site %s may not delete records of %d copies, such as %s. These keep what their"
                                        + " origins delete, and receive no records once a disk has less than replication.min-free-disk-percent free.")
                                .formatted(context.site(), names.size(), Collections.min(names)),
                        "Grant the workers Delete on the topic prefix '" + origin + ".'."));
    }
}
