package io.sitemirror.gateway.api;

import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.site.Partitions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Converts the subscriptions and assignments of classic groups. Brokers, workers, lag monitors and direct members read the
 * local form. The client's own bytes follow it as a trailer, which those parsers ignore, so that placeholders and an
 * assignor's fields reach the gateway's other clients unchanged.
 */
final class MemberMetadata {
    /** Ends a trailer, after the client's bytes and their length. The last byte is the format version. */
    private static final long TRAILER_TAG = 0x534D_4741_5445_5701L;

    private static final int TRAILER_SUFFIX_BYTES = Integer.BYTES + Long.BYTES;

    private final Namespace namespace;
    private final Partitions partitions;

    MemberMetadata(Namespace namespace, Partitions partitions) {
        this.namespace = namespace;
        this.partitions = partitions;
    }

    /** An eager member has revoked all its partitions before it joins. */
    static boolean ownsPartitions(byte[] subscription) {
        try {
            return !ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(subscription))
                    .ownedPartitions()
                    .isEmpty();
        } catch (SchemaException lacksFields) {
            return false;
        }
    }

    byte[] toLocalSubscription(byte[] subscription) {
        return appendTrailer(
                convertSubscription(subscription, namespace::listLocalTopics, this::findLocalPartition), subscription);
    }

    byte[] toVirtualSubscription(byte[] subscription) {
        byte[] original = readTrailer(subscription);
        return original != null
                ? original
                : convertSubscription(
                        subscription,
                        name -> Stream.ofNullable(namespace.toVirtualTopic(name))
                                .toList(),
                        this::findVirtualPartition);
    }

    byte[] toLocalAssignment(byte[] assignment) {
        return assignment.length == 0
                ? assignment
                : appendTrailer(convertAssignment(assignment, this::findLocalPartition), assignment);
    }

    byte[] toVirtualAssignment(byte[] assignment) {
        byte[] original = assignment.length == 0 ? assignment : readTrailer(assignment);
        return original != null ? original : convertAssignment(assignment, this::findVirtualPartition);
    }

    private Stream<TopicPartition> findLocalPartition(TopicPartition virtual) {
        return Stream.ofNullable(partitions.findLog(virtual.topic(), virtual.partition()))
                .map(log -> log.getPartition().topicPartition());
    }

    private Stream<TopicPartition> findVirtualPartition(TopicPartition local) {
        return Stream.ofNullable(namespace.toVirtual(local.topic(), local.partition()));
    }

    private static byte[] convertSubscription(
            byte[] bytes,
            Function<String, List<String>> convertTopic,
            Function<TopicPartition, Stream<TopicPartition>> convertPartition) {
        short version = ByteBuffer.wrap(bytes).getShort();
        ConsumerPartitionAssignor.Subscription subscription;
        try {
            subscription = ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(bytes));
        } catch (SchemaException e) {
            // Brokers read only version 0, so they accept a client that names a later version without its fields.
            version = 0;
            subscription = ConsumerProtocol.deserializeSubscription(
                    ByteBuffer.wrap(bytes).position(Short.BYTES), version);
        }
        return Utils.toArray(ConsumerProtocol.serializeSubscription(
                new ConsumerPartitionAssignor.Subscription(
                        subscription.topics().stream()
                                .flatMap(name -> convertTopic.apply(name).stream())
                                .distinct()
                                .toList(),
                        subscription.userData(),
                        subscription.ownedPartitions().stream()
                                .flatMap(convertPartition)
                                .toList(),
                        subscription.generationId().orElse(-1),
                        subscription.rackId()),
                version));
    }

    private static byte[] convertAssignment(
            byte[] bytes, Function<TopicPartition, Stream<TopicPartition>> convertPartition) {
        ConsumerPartitionAssignor.Assignment assignment =
                ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(bytes));
        return Utils.toArray(ConsumerProtocol.serializeAssignment(
                new ConsumerPartitionAssignor.Assignment(
                        assignment.partitions().stream()
                                .flatMap(convertPartition)
                                .toList(),
                        assignment.userData()),
                ByteBuffer.wrap(bytes).getShort()));
    }

    private static byte[] appendTrailer(byte[] local, byte[] original) {
        return ByteBuffer.allocate(local.length + original.length + TRAILER_SUFFIX_BYTES)
                .put(local)
                .put(original)
                .putInt(original.length)
                .putLong(TRAILER_TAG)
                .array();
    }

    private static byte @Nullable [] readTrailer(byte[] bytes) {
        int endIndex = bytes.length - TRAILER_SUFFIX_BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (endIndex < 0 || buffer.getLong(endIndex + Integer.BYTES) != TRAILER_TAG) {
            return null;
        }
        int length = buffer.getInt(endIndex);
        return length < 0 || length > endIndex ? null : Arrays.copyOfRange(bytes, endIndex - length, endIndex);
    }
}
