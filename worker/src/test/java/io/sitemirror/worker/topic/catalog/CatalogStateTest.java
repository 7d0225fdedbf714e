package io.sitemirror.worker.topic.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ListingComplete;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CatalogStateTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);
    private static final Map<String, String> CONFIGS = Map.of("retention.ms", "1");
    private static final MirrorConfig CONFIG = TestConfigs.createThreeSites("topics: {exclude: ['tmp-.*']}");

    @Test
    void treatsOnlyTheAliasesOfOtherSitesAsOriginTags() {
        TopicCatalog catalog =
                createCatalog(List.of("orders.internal", "north.pole", "west.coast", "east", "east.orders"));

        assertThat(catalog.exportedTopics()).containsOnlyKeys("orders.internal", "north.pole", "west.coast", "east");
        assertThat(catalog.excludedTopics().get("east.orders")).contains("reserved for a copy from site east");
    }

    @Test
    void givesAReasonForEachExcludedTopic() {
        String longestName = "n".repeat(249 - "north.".length());
        TopicCatalog catalog = createCatalog(
                List.of("tmp-1", "__consumer_offsets", "__sitemirror.catalog", longestName, longestName + "n"));

        assertThat(catalog.exportedTopics()).containsOnlyKeys(longestName);
        assertThat(catalog.excludedTopics().get("tmp-1")).contains("topics.exclude");
        assertThat(catalog.excludedTopics().get("__consumer_offsets")).contains("internal");
        assertThat(catalog.excludedTopics().get(longestName + "n")).contains("249");
    }

    @Test
    void neverExportsTheCopiesOfARemovedSite() {
        TopicCatalog catalog = createCatalog(
                List.of("west.orders", "west.scans"),
                Copy.create(new OriginTopic("west", "orders", TOPIC_ID, 1, CONFIGS), TOPIC_ID, 1, 1_000, false),
                Copy.createReservation(new OriginTopic("west", "scans", TOPIC_ID, 1, CONFIGS), false));

        assertThat(catalog.exportedTopics()).isEmpty();
        assertThat(catalog.remoteTopics()).containsOnlyKeys("west.orders");
        assertThat(catalog.excludedTopics()).containsOnlyKeys("west.scans");
    }

    @Test
    void isNotLoadedBeforeTheFirstListingIsComplete() {
        assertThat(CatalogState.EMPTY.toCatalog("north", CONFIG).loaded()).isFalse();
    }

    private static TopicCatalog createCatalog(List<String> topicNames, Copy... copies) {
        List<CatalogEntry> entries = new ArrayList<>(List.of(copies));
        topicNames.forEach(name -> entries.add(new Local(name, TOPIC_ID, 1, CONFIGS)));
        entries.add(new ListingComplete());
        return new CatalogState(entries.stream().collect(Collectors.toMap(CatalogEntry::getKey, entry -> entry)))
                .toCatalog("north", CONFIG);
    }
}
