package io.sitemirror.worker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.testing.TestConfigs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DigestServiceTest {
    @ParameterizedTest
    @CsvSource({"shared, 0, true", "shared, 10, false", "only-east, 0, false", "only-harbor, 0, false"})
    void relaysOnlyTheLogStartsOfTopicsThatBothTargetsCopy(String topic, long endOffset, boolean expected) {
        MirrorConfig config = TestConfigs.createThreeSites("""
                flows:
                  - {from: north, to: east, include: [shared, only-east]}
                  - {from: north, to: harbor, include: [shared, only-harbor]}
                """);
        DigestRequest request = DigestRequest.newBuilder()
                .setOriginSite("north")
                .addRanges(DigestRange.newBuilder().setTopic(topic).setEndOffset(endOffset))
                .build();

        assertThat(DigestService.isLogStartRequest(config, "east", "harbor", request))
                .isEqualTo(expected);
    }
}
