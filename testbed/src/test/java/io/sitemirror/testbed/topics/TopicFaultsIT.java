package io.sitemirror.testbed.topics;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.InjectsFaults;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

@InjectsFaults
class TopicFaultsIT extends ThreeSiteTestBase {
    TopicFaultsIT(Testbed testbed) {
        super(testbed);
    }

    @Test
    void copiesDeletedOffsetsFromAPeerAndReportsThoseThatNoSiteHolds(Testbed testbed) throws Exception {
        mirrorTopic("expired", "0");
        // A cut link would not do: it delivers what was in flight when it heals.
        testbed.killWorker(Testbed.HARBOR, 0);
        testbed.killWorker(Testbed.HARBOR, 1);
        north.sendValues("expired", 0, "1");
        east.assertValues("north.expired", 0, "0", "1");
        testbed.killWorker(Testbed.EAST, 0);
        testbed.killWorker(Testbed.EAST, 1);
        north.sendValues("expired", 0, "2", "3", "4");
        north.admin
                .deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(4)))
                .all()
                .get();
        testbed.startSite(Testbed.EAST);
        testbed.startSite(Testbed.HARBOR);

        for (SiteClient site : List.of(east, harbor)) {
            site.assertValues("north.expired", 0, "0", "1", "4");
            site.waitForLostOffsets("offsets_deleted", "north.expired-0", 2, 3);
        }
    }

    @Test
    void copiesDeleteRecordsOnlyAfterTheirOrigin(Testbed testbed) throws Exception {
        mirrorTopic("purged", "0", "1", "2");
        east.assertValues("north.purged", 0, "0", "1", "2");
        Files.writeString(testbed.getConfigFile(), "replication: {deletion-delay: 1s}\n", StandardOpenOption.APPEND);

        north.admin
                .deleteRecords(Map.of(new TopicPartition("purged", 0), RecordsToDelete.beforeOffset(2)))
                .all()
                .get();

        for (SiteClient target : List.of(east, harbor)) {
            SiteClient.waitUntil(() -> target.assertValues("north.purged", 0, "2"));
        }
    }

    @Test
    void unrelatedTopicsAndGroupsCauseNoTakeover() throws Exception {
        mirrorTopic("uninterrupted", "a");
        mirrorTopic("unrelated", "a");
        harbor.admin
                .alterConsumerGroupOffsets(
                        "unrelated", Map.of(new TopicPartition("north.unrelated", 0), new OffsetAndMetadata(0)))
                .all()
                .get();
        harbor.admin.deleteConsumerGroups(List.of("unrelated")).all().get();
        north.deleteTopic("unrelated");
        mirrorTopic("also-unrelated", "a");
        north.sendValues("uninterrupted", 0, "b");

        List<ConsumerRecord<String, String>> copies = harbor.readRecords("north.uninterrupted", 0, 2);
        assertThat(copies.get(1).offset() - copies.get(0).offset())
                .as("offset difference, which a takeover's marker increases")
                .isOne();
    }
}
