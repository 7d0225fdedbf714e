package io.sitemirror.gateway.numbering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.route.SiteSlots;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespaceTest {
    private static final List<String> SITES = List.of("north", "east", "harbor");
    private static final SiteSlots SLOTS = new SiteSlots(SiteSlots.DEFAULT_SLOT_COUNT, SITES);

    @Test
    void keepsTheNumbersThatApplicationsHaveStored() {
        Namespace east = new Namespace(SLOTS, "east");
        assertThat(east.toVirtual("north.orders", 0)).isEqualTo(new TopicPartition("orders", 0));
        assertThat(east.toVirtual("orders", 1)).isEqualTo(new TopicPartition("orders", 8));
        assertThat(east.toVirtual("harbor.orders.eu", 2)).isEqualTo(new TopicPartition("orders.eu", 16));
        assertThat(Namespace.computeTopicId("orders")).hasToString("elBQuxJcP6yyDOBGj0EDLg");
    }

    @Property
    void partitionHasOneNumberAtAllSitesAlsoAfterSitesAreAddedOrRemoved(
            @ForAll @IntRange(max = 2) int originSlot,
            @ForAll @IntRange(max = 2) int firstSlot,
            @ForAll @IntRange(max = 4) int secondSlot,
            @ForAll @IntRange(max = 1_000_000) int partition) {
        SiteSlots extended = SLOTS.addSites(List.of("west", "harbor", "south", "north"));
        Namespace first = new Namespace(SLOTS, SITES.get(firstSlot));
        Namespace second = new Namespace(extended, extended.sites().get(secondSlot));
        String copyName = SITES.get(originSlot) + ".orders";

        TopicPartition virtual = first.toVirtual(originSlot == firstSlot ? "orders" : copyName, partition);

        assertThat(extended.isExtensionOf(SLOTS)).isTrue();
        assertThat(second.toLocal(virtual.topic(), virtual.partition()))
                .isEqualTo(new TopicPartition(originSlot == secondSlot ? "orders" : copyName, partition));
    }

    @Property
    void eachVirtualPartitionHasItsOwnLocalPartition(@ForAll @IntRange(max = Integer.MAX_VALUE) int index) {
        Namespace harbor = new Namespace(SLOTS, "harbor");
        TopicPartition local = harbor.toLocal("orders", index);
        if (index % SLOTS.slotCount() >= SITES.size()) {
            assertThat(local).isNull();
        } else {
            assertThat(harbor.toVirtual(local.topic(), local.partition()))
                    .isEqualTo(new TopicPartition("orders", index));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "__consumer_offsets", "north.pole", "east.orders"})
    void hidesInternalAndAmbiguousNames(String name) {
        Namespace north = new Namespace(SLOTS, "north");
        assertThat(north.toLocal(name, 0)).isNull();
        assertThat(north.listLocalTopics(name)).isEmpty();
        assertThat(north.toVirtual("harbor." + name, 0)).isNull();
    }

    @Test
    void refusesToRenumber() {
        assertThat(new SiteSlots(7, List.of("east", "north", "harbor")).isExtensionOf(SLOTS))
                .isFalse();
        assertThat(new SiteSlots(5, SITES).isExtensionOf(SLOTS)).isFalse();
        assertThatThrownBy(() -> new SiteSlots(3, SITES).addSites(List.of("west")))
                .hasMessageContaining("slotCount is 3");
    }

    @Property
    void brokersOfDifferentSitesHaveDifferentNodes(
            @ForAll @IntRange(max = 6) int slot, @ForAll @IntRange(max = Integer.MAX_VALUE) int brokerId) {
        VirtualNodes nodes = new VirtualNodes(new HostPort("gateway", 9_000), 64);
        int nodeId = nodes.toNodeId(slot, brokerId);
        assertThat(nodes.getSlot(nodeId)).isEqualTo(slot);
        assertThat(nodeId).isBetween(nodes.countNodes(slot), nodes.countNodes(slot + 1) - 1);
    }
}
