package io.sitemirror.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.overview.AuditCache;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.StoredAges;
import io.sitemirror.worker.status.WorkerReport;
import io.sitemirror.worker.status.WorkerSample;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricsPageTest {
    @ParameterizedTest
    @CsvSource({"north, 1, +Inf, 7.0", "north, 0, 2.0, 7.0", "east, 1, 2.0, 58.0"})
    void firstCopyDoesNotCountFromItsStart(
            String firstCopyOrigin, int laggingCount, String expectedLag, String expectedMargin) throws IOException {
        FlowStatus flow = new FlowStatus(
                "north",
                1,
                1,
                0,
                0,
                0,
                900,
                0,
                2_000,
                true,
                58_000,
                7_000,
                new CatchUpStatus(laggingCount, 0, 1 - laggingCount),
                0,
                0);
        WorkerSample sample = new WorkerSample(
                0,
                List.of(flow),
                List.of(),
                List.of(),
                List.of(),
                new StoredAges(Map.of(), Map.of(), Set.of(firstCopyOrigin), 1));

        byte[] page = MetricsPage.render(
                        "harbor",
                        List.of("north"),
                        true,
                        List.of(),
                        new WorkerReport(sample, sample, Map.of(), List.of(), Map.of()),
                        new AuditCache.Snapshot(List.of(), 0))
                .body();

        String labels = "{origin=\"north\",site=\"harbor\"} ";
        assertThat(new String(page, UTF_8))
                .contains("sitemirror_checkpoint_age_seconds{site=\"harbor\",source=\"north\"} NaN")
                .contains("sitemirror_lag_seconds" + labels + expectedLag)
                .contains("sitemirror_retention_margin_seconds" + labels + expectedMargin);
    }
}
