package io.sitemirror.gateway.numbering;

import io.sitemirror.worker.route.SiteSlots;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Converts between virtual topics and the topics of one site. The virtual topic {@code orders} is the union of the
 * local {@code orders} and of its copies, such as {@code north.orders}.
 */
public final class Namespace {

    private final SiteSlots slots;
    private final int localSlot;

    public Namespace(SiteSlots slots, String localSite) {
        this.slots = slots;
        localSlot = slots.sites().indexOf(localSite);
        if (localSlot < 0) {
            throw new IllegalArgumentException("localSite '" + localSite + "' is not one of " + slots.sites());
        }
    }

    /** Returns the ID of a virtual topic. It does not change when an origin is recreated. */
    public static Uuid computeTopicId(String virtualTopic) {
        UUID id = UUID.nameUUIDFromBytes(("sitemirror/" + virtualTopic).getBytes(StandardCharsets.UTF_8));
        return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    public SiteSlots getSlots() {
        return slots;
    }

    public int getLocalSlot() {
        return localSlot;
    }

    /** Returns false for internal topics, and for names that would denote a copy at some site. */
    public boolean isVirtualTopic(String name) {
        return !name.isEmpty() && !name.startsWith("__") && findPrefixSlot(name) < 0;
    }

    /** Returns the local name of each site's origin of {@code virtualTopic}, by slot; none if the topic is not virtual. */
    public List<String> listLocalTopics(String virtualTopic) {
        return IntStream.range(0, isVirtualTopic(virtualTopic) ? slots.sites().size() : 0)
                .mapToObj(slot -> toLocalTopic(virtualTopic, slot))
                .toList();
    }

    /** Returns the local partition, which need not exist. Returns null for a free slot, or if the topic is not virtual. */
    public @Nullable TopicPartition toLocal(String virtualTopic, int virtualPartition) {
        return virtualPartition >= 0
                        && slots.getSlot(virtualPartition) < slots.sites().size()
                        && isVirtualTopic(virtualTopic)
                ? new TopicPartition(
                        toLocalTopic(virtualTopic, slots.getSlot(virtualPartition)),
                        slots.getOriginPartition(virtualPartition))
                : null;
    }

    /** The inverse of {@link #toLocal}. Returns null if no virtual topic includes {@code localTopic}. */
    public @Nullable TopicPartition toVirtual(String localTopic, int localPartition) {
        String virtualTopic = toVirtualTopic(localTopic);
        return virtualTopic == null
                ? null
                : new TopicPartition(virtualTopic, slots.toVirtualPartition(getSlot(localTopic), localPartition));
    }

    public @Nullable String toVirtualTopic(String localTopic) {
        String name = isCopy(localTopic) ? localTopic.substring(localTopic.indexOf('.') + 1) : localTopic;
        return isVirtualTopic(name) ? name : null;
    }

    public boolean isCopy(String localTopic) {
        return getSlot(localTopic) != localSlot;
    }

    private int getSlot(String localTopic) {
        int slot = findPrefixSlot(localTopic);
        return slot < 0 ? localSlot : slot;
    }

    private int findPrefixSlot(String name) {
        int separatorIndex = name.indexOf('.');
        return separatorIndex < 0 ? -1 : slots.sites().indexOf(name.substring(0, separatorIndex));
    }

    private String toLocalTopic(String virtualTopic, int slot) {
        return slot == localSlot ? virtualTopic : slots.sites().get(slot) + "." + virtualTopic;
    }
}
