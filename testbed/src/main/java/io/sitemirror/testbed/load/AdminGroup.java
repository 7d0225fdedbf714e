package io.sitemirror.testbed.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A group without consumers on another group's topics. Its positions are counts of records, which are equal at all sites. */
public final class AdminGroup {
    public static final int NO_POSITION = -1;

    private final LoadContext context;
    private final List<SiteClients> sites;
    private final ScriptedTopics topics;
    private final String groupId;

    AdminGroup(LoadContext context, List<SiteClients> sites, ScriptedTopics topics, String groupId) {
        this.context = context;
        this.sites = sites;
        this.topics = topics;
        this.groupId = groupId;
    }

    public String getGroupId() {
        return groupId;
    }

    /** Sets the position in every partition at {@code site} to {@code recordCount}. */
    public void commitPosition(int site, int recordCount) throws InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        topics.mapPartitions(site)
                .forEach((local, partition) ->
                        offsets.put(local, new OffsetAndMetadata(topics.getOffset(partition, site, recordCount))));
        context.getResult(
                getAdmin(site).alterConsumerGroupOffsets(groupId, offsets).all(), "reset " + groupId, site);
    }

    public void deleteGroup(int site) throws InterruptedException {
        context.getResult(getAdmin(site).deleteConsumerGroups(List.of(groupId)).all(), "delete " + groupId, site);
    }

    /** Returns the distinct positions of the partitions at {@code site}. One beyond the records is the maximum integer. */
    public Set<Integer> fetchPositions(int site) throws InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> offsets = context.getResult(
                getAdmin(site).listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata(),
                "fetch the offsets of " + groupId,
                site);
        Set<Integer> positions = new TreeSet<>();
        topics.mapPartitions(site).forEach((local, partition) -> {
            OffsetAndMetadata commit = offsets.get(local);
            positions.add(
                    commit == null
                            ? NO_POSITION
                            : topics.findRecordCount(partition, site, commit.offset())
                                    .orElse(Integer.MAX_VALUE));
        });
        return positions;
    }

    private Admin getAdmin(int site) {
        return sites.get(site).admin();
    }
}
