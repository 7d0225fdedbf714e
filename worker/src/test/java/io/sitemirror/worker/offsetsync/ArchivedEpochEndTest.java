package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchivedEpochEndTest extends SyncScenario {
    @Test
    void nextOwnerFindsTheEndsOfFiftyEpochs() {
        OriginTopic originTopic =
                new OriginTopic("north", ORIGIN.topic(), origin.getTopicId(), 1, Map.of("cleanup.policy", "compact"));
        RemoteTopic topic = new RemoteTopic(originTopic, COPY.topic(), copy.getTopicId(), 1, 1 << 20, true);
        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(COPY.topic(), topic), Map.of()));
        recorder.close();
        takeOver();
        List<OriginPosition> epochEnds = new ArrayList<>();
        for (long offset = 1_000; offset < 3_000; offset += 2) {
            OriginHeader header = new OriginHeader(origin.getTopicId(), epochEnds.size(), offset);
            site.copyRecord(recorder, header);
            if (offset % 40 == 38) {
                epochEnds.add(header.getNextPosition());
            }
        }
        site.advanceSeconds(11);
        sink.process.kill();
        takeOver();

        assertThat(epochEnds)
                .hasSize(50)
                .allSatisfy(end -> assertThat(recorder.findArchivedEpochEnd(end.leaderEpoch(), 0)
                                .position())
                        .isEqualTo(end));
    }
}
