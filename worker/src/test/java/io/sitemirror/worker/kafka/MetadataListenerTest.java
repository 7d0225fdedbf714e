package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.common.requests.RequestTestUtils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class MetadataListenerTest {
    private final TopicMetadata metadata = new TopicMetadata(new LogContext());

    @Test
    void acceptsAListenerDuringANotification() {
        metadata.addUpdateListener(() -> {});
        updateMetadata();
        metadata.takeListenersToNotify().forEach(listener -> metadata.addUpdateListener(() -> {}));

        updateMetadata();
        assertThat(metadata.takeListenersToNotify()).hasSize(2);
    }

    private void updateMetadata() {
        metadata.updateWithCurrentRequestVersion(RequestTestUtils.metadataUpdateWith(1, Map.of()), false, 0);
    }
}
