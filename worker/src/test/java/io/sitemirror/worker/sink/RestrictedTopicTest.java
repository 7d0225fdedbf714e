package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North excludes a reader while Harbor is cut off, and then stores ten more records. */
class RestrictedTopicTest {
    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "delete", true);
    private final OriginHistoryModel partition = new OriginHistoryModel(sites, 0);

    @BeforeEach
    void restrictTopicDuringACut() {
        partition.appendRecords(5);
        sites.advanceMillis(5_000);
        sites.isolate(sites.harbor);
        OriginTopic topic = sites.north.catalog.get().exportedTopics().get(ThreeSiteFixture.TOPIC);
        OriginTopic restricted = new OriginTopic(
                "north", topic.name(), topic.topicId(), 1, new Restriction(1, "").addToConfigs(topic.configs()));
        sites.north.catalog.set(new TopicCatalog(true, Map.of(topic.name(), restricted), Map.of(), Map.of()));
        sites.east.receiveTopicList();
        sites.advanceMillis(1_000);
        partition.appendRecords(10);
        sites.advanceMillis(5_000);
        assertThat(sites.east.getLog(0).getRecordHistory()).hasSize(15);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @Test
    void backlogWaitsUntilTheTargetHasAppliedTheRestriction() {
        sites.heal(sites.north, sites.harbor);
        assertHarborHas(5);

        sites.harbor.receiveTopicList();
        assertHarborHas(15);
    }

    @Test
    void peerSendsTheRecordsOnlyForAnExemptTopic() {
        sites.isolate(sites.north);
        sites.heal(sites.east, sites.harbor);
        assertHarborHas(5);
        assertThat(sites.harbor.getProblemKinds()).contains("longer_copy_at_peer");
        assertThat(sites.harbor.problems.getProblems())
                .anyMatch(problem -> problem.fix().contains("replication.acl-exempt-topics"));

        sites.east.config.set(TestConfigs.createThreeSites("replication: {acl-exempt-topics: [orders]}"));
        assertHarborHas(15);
    }

    private void assertHarborHas(int recordCount) {
        sites.advanceMillis(40_000);
        assertThat(sites.harbor.getLog(0).getRecordHistory()).hasSize(recordCount);
    }
}
