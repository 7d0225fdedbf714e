package io.sitemirror.testbed.topics;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.UsesTestbed;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;

@UsesTestbed
class TopicLifecycleIT extends ThreeSiteTestBase {
    TopicLifecycleIT(Testbed testbed) {
        super(testbed);
    }

    @Test
    void copiesARecreatedOriginFromItsStartAndDoesNotAutoCreateIt() throws Exception {
        mirrorTopic("recreated", "old-0", "old-1");
        north.deleteTopic("recreated");
        mirrorTopic("created-after-deletion", "a");
        assertThat(north.listTopics()).doesNotContain("recreated");

        north.createTopic("recreated", 1, Map.of());
        north.sendValues("recreated", 0, "new-0", "new-1", "new-2");
        harbor.assertValues("north.recreated", 0, "old-0", "old-1", "new-0", "new-1", "new-2");
        harbor.waitForProblem("origin_recreated", "recreated-0");
    }

    @Test
    void copiesEverythingAgainAfterTheCopyIsDeleted() throws Exception {
        mirrorTopic("recopied", "a", "b");
        east.assertValues("north.recopied", 0, "a", "b");
        harbor.deleteTopic("north.recopied");
        east.deleteTopic("north.recopied");
        north.sendValues("recopied", 0, "c");

        harbor.assertValues("north.recopied", 0, "a", "b", "c");
        east.assertValues("north.recopied", 0, "a", "b", "c");
    }

    @Test
    void followsNewPartitionsAndConfigChanges() throws Exception {
        mirrorTopic("extended", "a");
        north.admin
                .createPartitions(Map.of("extended", NewPartitions.increaseTo(3)))
                .all()
                .get();
        north.sendValues("extended", 2, "before-discovery");
        north.sendValues("extended", 0, "b");
        north.setConfig("extended", "delete.retention.ms", "86400001");

        harbor.assertValues("north.extended", 2, "before-discovery");
        harbor.assertValues("north.extended", 0, "a", "b");
        harbor.waitForConfig("north.extended", "delete.retention.ms", "86400001");
    }

    @Test
    void adoptsAnEmptyTopicAndRefusesOneWithForeignRecords() throws Exception {
        east.createTopic("north.preexisting", 1, Map.of());
        harbor.createTopic("north.preexisting", 1, Map.of());
        harbor.sendValues("north.preexisting", 0, "foreign");
        north.createTopic("preexisting", 3, Map.of("cleanup.policy", "compact"));
        north.sendValues("preexisting", 0, "a");
        north.sendValues("preexisting", 2, "b");

        east.assertValues("north.preexisting", 2, "b");
        east.waitForConfig("north.preexisting", "cleanup.policy", "compact");
        harbor.waitForProblem("topic_name_collision", "north.preexisting");
        harbor.assertValues("north.preexisting", 0, "foreign");
        harbor.deleteTopic("north.preexisting");
        harbor.assertValues("north.preexisting", 2, "b");
    }

    @Test
    void reportsAndRetriesAFailedCreation() throws Exception {
        harbor.createTopic("north_retried", 1, Map.of());
        north.createTopic("retried", 1, Map.of());
        north.sendValues("retried", 0, "a");
        harbor.waitForProblem("topic_operation_failed", "north.retried", "north_retried");

        harbor.deleteTopic("north_retried");
        harbor.assertValues("north.retried", 0, "a");
    }

    @Test
    void mirrorsDottedNamesButNeverACopy() throws Exception {
        mirrorTopic("west.dotted.internal", "a");
        harbor.createTopic("created-after-copy", 1, Map.of());
        SiteClient.waitUntil(() -> assertThat(north.listTopics()).contains("harbor.created-after-copy"));

        assertThat(north.listTopics())
                .filteredOn(name -> name.endsWith("dotted.internal"))
                .containsExactly("west.dotted.internal");
    }
}
