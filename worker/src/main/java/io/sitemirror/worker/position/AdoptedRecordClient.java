package io.sitemirror.worker.position;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Asks each origin's {@link AdoptedRecordReader} about the positions among adopted records. */
final class AdoptedRecordClient {
    private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private final Set<String> queriedSites = new HashSet<>();
    private final Scheduler scheduler;
    private final OffsetTranslator offsets;
    private final PositionsServer server;
    private long queryNanos;

    AdoptedRecordClient(Scheduler scheduler, OffsetTranslator offsets, PositionsServer server) {
        this.scheduler = scheduler;
        this.offsets = offsets;
        this.server = server;
        queryNanos = scheduler.getNanoTime();
    }

    void runTick() {
        if (scheduler.getNanoTime() - queryNanos >= QUERY_INTERVAL_NANOS) {
            queryNanos = scheduler.getNanoTime();
            offsets.listAdoptedPositions(site -> !queriedSites.contains(site), AdoptedRecordReader.MAX_QUERY_COUNT)
                    .forEach(this::sendQuery);
        }
    }

    private void sendQuery(String site, List<AdoptedRecord> queries) {
        queriedSites.add(site);
        PositionsRequest request = PositionsRequest.newBuilder()
                .setForwarded(true)
                .addAllAdoptedRecords(queries)
                .build();
        FaultHandler.guardStage(server.queryWorker(site, request)
                .thenAcceptAsync(
                        response -> {
                            queriedSites.remove(site);
                            offsets.locateAdoptedRecords(site, response.getAdoptedRecordsList());
                        },
                        scheduler));
    }
}
