package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.SimulatedSyncSite.Worker;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Copies an origin under random faults, and compares translations with {@link OriginLogModel}. A query is repeated only
 * when the change listener is called, so a missing notification fails like a wrong result.
 */
final class TranslationSimulation {
    private static final int ROUND_COUNT = 4;
    private static final int STEPS_PER_ROUND = 12;
    private static final int QUERIES_PER_ROUND = 8;

    final SimulatedSyncSite site;
    private final Random random;
    private final OriginLogModel history = new OriginLogModel();
    private final double gapProbability;
    private final OtherSiteCopy otherCopy = new OtherSiteCopy();
    private final Random otherCopyRandom;

    /** The points of divergence that the sink recorded. */
    private final List<OriginGap> divergences = new ArrayList<>();

    /** Those whose wait timed out. */
    private final Set<OriginGap> losableDivergences = new HashSet<>();

    private final Set<Integer> supersededNumbers = new HashSet<>();
    /** The origin entry at each copy offset, including those that compaction or retention removed. */
    private final NavigableMap<Long, OriginHeader> copiedEntries = new TreeMap<>();

    private final List<Query<LocalPosition>> localQueries = new ArrayList<>();
    private final List<Query<OriginPosition>> originQueries = new ArrayList<>();
    private Worker sinkWorker;
    private Worker translatorWorker;
    private PartitionRecorder recorder;
    private int takeoverCount;

    /** {@code argument} is the last read entry number for a local query, and the offset for an origin query. */
    private static final class Query<T> {
        final TopicPartition partition;
        final int argument;
        final Supplier<T> call;
        T result;

        Query(TopicPartition partition, int argument, Supplier<T> call) {
            this.partition = partition;
            this.argument = argument;
            this.call = call;
            result = call.get();
        }

        void repeatFor(TopicPartition changedPartition, boolean invalidated) {
            boolean pending = result == null
                    || (result instanceof LocalPosition local && local.kind() == LocalPosition.Kind.CLAMPED);
            if (partition.equals(changedPartition) && (invalidated || pending)) {
                result = call.get();
            }
        }

        @Override
        public String toString() {
            return partition + ", argument " + argument + ": " + result;
        }
    }

    TranslationSimulation(long seed) {
        random = new Random(new Random(seed).nextLong());
        site = new SimulatedSyncSite(random);
        otherCopyRandom = new Random(seed);
        gapProbability = List.of(0.0, 0.05, 0.5, 0.5).get(random.nextInt(4));
    }

    void run() {
        run(20);
    }

    /** Checks each round {@code quietSeconds} after its last copied record. */
    void run(int quietSeconds) {
        history.appendEntry(getLog(ORIGIN), false);
        sinkWorker = site.startWorker();
        takeOver();
        restartTranslator();
        for (int round = 0; round < ROUND_COUNT; round++) {
            site.cluster.setFaultProbability(0.02);
            for (int step = 0; step < STEPS_PER_ROUND; step++) {
                for (int count = random.nextInt(20); count >= 0; count--) {
                    history.appendEntry(getLog(ORIGIN), random.nextDouble() < gapProbability);
                }
                copyEntries(random.nextInt(30));
                if (step == 0 || otherCopyRandom.nextInt(3) == 0) {
                    otherCopy.copyEntries(getLog(ORIGIN), otherCopyRandom.nextInt(80));
                }
                addLocalQuery(random.nextInt(4) == 0 ? ORIGIN : COPY);
                injectFault();
                site.scheduler.advanceTime(Duration.ofMillis(random.nextInt(400)));
            }
            site.cluster.setFaultProbability(0);
            site.getSyncLog().setHealth(SimulatedLog.Health.WRITABLE);
            site.advanceSeconds(6);
            copyEntries(random.nextBoolean() ? Integer.MAX_VALUE : 1);
            site.advanceSeconds(quietSeconds);
            checkTranslations();
        }
    }

    private void injectFault() {
        TopicPartition partition = random.nextBoolean() ? ORIGIN : COPY;
        SimulatedLog log = getLog(partition);
        boolean longOutage = random.nextInt(2) == 0;
        switch (random.nextInt(36)) {
            case 0, 1, 2 -> log.electLeader();
            case 3, 4, 5 -> {
                log.truncate(Math.max(log.getStartOffset(), log.getEndOffset() - random.nextInt(40)));
                refenceAfterLoss(partition);
            }
            case 6 -> {
                site.recreateTopic(partition);
                history.appendEntry(getLog(ORIGIN), false);
                refenceAfterLoss(partition);
            }
            case 7, 8 -> log.deleteRecordsBefore(log.getStartOffset() + random.nextInt(60));
            case 9, 10 -> {
                supersededNumbers.addAll(readNumbers(ORIGIN).values());
                log.compact(record -> random.nextInt(3) == 0);
                readNumbers(ORIGIN).values().forEach(supersededNumbers::remove);
            }
            case 11, 12 -> {
                sinkWorker.process.kill();
                sinkWorker = site.startWorker();
                takeOver();
            }
            case 13, 14 -> {
                sinkWorker.process.pause();
                site.scheduler.schedule(Duration.ofMillis(random.nextInt(15_000)), sinkWorker.process::resume);
                sinkWorker = site.startWorker();
                takeOver();
            }
            case 15 -> restartTranslator();
            case 16, 17 -> site.compactSyncLog();
            case 18 -> losePower();
            case 19 -> {
                SimulatedLog syncLog = site.getSyncLog();
                syncLog.setHealth(SimulatedLog.Health.LEADERLESS);
                site.scheduler.schedule(
                        Duration.ofSeconds(longOutage ? 10 : 2), () -> syncLog.setHealth(SimulatedLog.Health.WRITABLE));
            }
            default -> {
                return;
            }
        }
        translatorWorker.requestUpdate();
    }

    private void losePower() {
        site.getSyncLog().truncate(site.getSyncLog().getEndOffset() - random.nextInt(5));
        sinkWorker.process.kill();
        sinkWorker = site.startWorker();
        takeOver();
        restartTranslator();
    }

    private void refenceAfterLoss(TopicPartition partition) {
        if (partition.equals(COPY)) {
            copiedEntries.tailMap(getLog(COPY).getEndOffset()).clear();
            if (recorder != null) {
                recorder.close();
            }
            takeOver();
        }
    }

    private void takeOver() {
        int takeover = ++takeoverCount;
        recorder = null;
        sinkWorker.takeOver(opened -> {
            if (takeover == takeoverCount) {
                recorder = opened;
            }
        });
    }

    private void restartTranslator() {
        if (translatorWorker != null) {
            translatorWorker.process.kill();
        }
        translatorWorker = site.startWorker();
        translatorWorker.translator.setChangeListener(this::repeatQueries);
        List.of(ORIGIN, COPY).forEach(partition -> repeatQueries(partition, true));
    }

    /** Plays the source and the sink, which rely on the recorder for the resume position. */
    private void copyEntries(int maxCount) {
        if (recorder == null) {
            return;
        }
        SimulatedLog origin = getLog(ORIGIN);
        OriginPosition position = recorder.getResumePosition();
        OriginPosition restart = OriginLogModel.findRestartPosition(origin, position);
        if (restart != null) {
            recorder.recordStart(restart);
            if (position != null && position.topicId().equals(restart.topicId())) {
                divergences.add(new OriginGap(position, restart));
            }
        }
        recorder.recordLoss(OriginLogModel.getLogStart(origin));
        for (LogBatch batch : origin.getBatches(recorder.getResumePosition().offset(), maxCount)) {
            OriginHeader entry = OriginLogModel.getCoordinates(origin, batch);
            if (!batch.readRecords().isEmpty()) {
                if (!awaitStoredGap()) {
                    return;
                }
                copiedEntries.put(site.copyRecord(recorder, entry), entry);
            }
            recorder.recordProgress(entry.getNextPosition());
        }
    }

    /** Waits as the sink does, and returns whether the recorder is still open. */
    private boolean awaitStoredGap() {
        long startMs = site.scheduler.getCurrentTimeMillis();
        while (recorder != null && recorder.isGapUnstored()) {
            site.scheduler.advanceTime(Duration.ofMillis(100));
        }
        if (site.scheduler.getCurrentTimeMillis() - startMs > 14_000) {
            losableDivergences.addAll(divergences);
        }
        return recorder != null;
    }

    private void addLocalQuery(TopicPartition partition) {
        int entryCount = history.getEntryCount();
        int number = entryCount - 1 - random.nextInt(random.nextBoolean() ? entryCount : Math.min(entryCount, 10));
        localQueries.add(new Query<>(
                partition,
                number,
                () -> translatorWorker.translator.toLocal(partition, history.getPositionAfter(number))));
    }

    private void addOriginQuery(TopicPartition partition) {
        int offset = (int) random.nextLong(
                getLog(partition).getStartOffset(), getLog(partition).getEndOffset() + 1);
        originQueries.add(
                new Query<>(partition, offset, () -> translatorWorker.translator.toOrigin(partition, offset, -1)));
    }

    private void repeatQueries(TopicPartition partition, boolean invalidated) {
        localQueries.forEach(query -> query.repeatFor(partition, invalidated));
        originQueries.forEach(query -> query.repeatFor(partition, invalidated));
    }

    private void checkTranslations() {
        assertThat(recorder).as("recorder after a takeover").isNotNull();
        if (random.nextInt(3) == 0) {
            site.compactSyncLog();
            restartTranslator();
        }
        for (int count = 0; count < QUERIES_PER_ROUND; count++) {
            addOriginQuery(count % 4 == 0 ? ORIGIN : COPY);
        }
        ConvertedCommit commit = otherCopy.getCommit();
        Query<LocalPosition> gapQuery =
                new Query<>(COPY, 0, () -> translatorWorker.translator.toLocal(COPY, commit.position(), commit.gaps()));
        localQueries.add(gapQuery);
        site.advanceSeconds(2);
        localQueries.remove(gapQuery);
        Map<TopicPartition, NavigableMap<Long, Integer>> records =
                Map.of(ORIGIN, readNumbers(ORIGIN), COPY, readNumbers(COPY));
        checkCopy(records.get(ORIGIN), records.get(COPY));
        checkGaps(records.get(COPY), commit, gapQuery.result);
        for (Query<LocalPosition> query : localQueries) {
            SimulatedLog log = getLog(query.partition);
            assertThat(query.result).as("%s", query).isNotNull();
            assertThat(query.result.offset()).as("%s", query).isBetween(log.getStartOffset(), log.getEndOffset());
            boolean exact = query.partition.equals(ORIGIN) || hasIncarnationOf(records.get(COPY), query.argument);
            checkSplit(records.get(query.partition), query.result.offset(), query.argument, exact, query);
        }
        for (Query<OriginPosition> query : originQueries) {
            assertThat(query.result).as("%s", query).isNotNull();
            int lastPassedNumber = history.findLastReadNumber(query.result);
            checkSplit(records.get(query.partition), query.argument, lastPassedNumber, true, query);
            // A lost tail counts here: a position that passes it would skip it in another site's copy.
            assertThat(records.get(query.partition)
                            .tailMap((long) query.argument)
                            .values())
                    .as("unread record before the position: %s", query)
                    .allMatch(number -> number > lastPassedNumber);
        }
        originQueries.clear();
    }

    /** Checks that a position passes only records that the other site got, and stops early only at one that it did not. */
    private void checkGaps(NavigableMap<Long, Integer> records, ConvertedCommit commit, LocalPosition result) {
        assertThat(result).as("%s", commit).isNotNull();
        Set<Integer> skipped = new HashSet<>(records.headMap(result.offset()).values());
        skipped.removeAll(supersededNumbers);
        otherCopy.getRecords().forEach(entry -> skipped.remove(history.getNumber(entry)));
        OffsetMap map = translatorWorker.store.getIndex().getMap(CopyId.of(site.getIdPartition(COPY)));
        // A documented limit: these records are skipped if the syncs lost their point of divergence.
        List<OriginPosition> segmentStarts =
                map.segments().stream().map(Segment::start).toList();
        for (OriginGap divergence : losableDivergences) {
            if (!segmentStarts.contains(divergence.end())) {
                copiedEntries.values().stream()
                        .filter(entry -> entry.isBefore(divergence.start())
                                && entry.offset() >= divergence.end().offset())
                        .forEach(entry -> skipped.remove(history.getNumber(entry)));
            }
        }
        assertThat(skipped)
                .as("records in a gap: %s, %s, %s, %s", commit, result, map.segments(), divergences)
                .isEmpty();
        if (result.kind() == LocalPosition.Kind.BEFORE_GAP
                && !precedesUnknownDivergence(map, result.offset())
                && !hasLaterLostEpoch(commit, copiedEntries.get(result.offset()))) {
            assertThat(otherCopy.getRecords().contains(copiedEntries.get(result.offset())))
                    .as(
                            "needless stop: %s, %s, %s, %s",
                            commit, result, copiedEntries.get(result.offset()), map.segments())
                    .isFalse();
        }
    }

    /** A segment that was rebuilt from headers does not have its point of divergence. */
    private boolean precedesUnknownDivergence(OffsetMap map, long offset) {
        OriginPosition unknownStart =
                new OriginPosition(copiedEntries.get(offset).topicId(), OriginPosition.UNKNOWN_EPOCH, 0);
        return map.segments().stream()
                .anyMatch(segment ->
                        segment.copyOffset() > offset && segment.start().equals(unknownStart));
    }

    /** A copy without a record of a lost epoch cannot tell whether that epoch followed {@code record} or replaced it. */
    private boolean hasLaterLostEpoch(ConvertedCommit commit, OriginHeader record) {
        return Stream.concat(
                        Stream.of(commit.position()), commit.gaps().stream().map(OriginGap::start))
                .anyMatch(end -> end.topicId().equals(record.topicId())
                        && end.leaderEpoch() > record.leaderEpoch()
                        && OriginLogModel.findRestartPosition(getLog(ORIGIN), end) != null);
    }

    /** Checks that the resume positions caused neither a duplicate nor a gap. */
    private void checkCopy(NavigableMap<Long, Integer> originRecords, NavigableMap<Long, Integer> copyRecords) {
        assertThat(List.copyOf(copyRecords.values())).isSorted().hasSameSizeAs(Set.copyOf(copyRecords.values()));
        Set<Integer> missing = new HashSet<>(
                originRecords.headMap(recorder.getResumePosition().offset()).values());
        copiedEntries.values().forEach(entry -> missing.remove(history.getNumber(entry)));
        assertThat(missing)
                .as("records before the resume position that were not copied")
                .isEmpty();
    }

    private void checkSplit(
            NavigableMap<Long, Integer> records, long offset, int lastReadNumber, boolean exact, Query<?> query) {
        Map.Entry<Long, Integer> previous = records.lowerEntry(offset);
        if (previous != null) {
            assertThat(previous.getValue()).as("skipped record: %s", query).isLessThanOrEqualTo(lastReadNumber);
        }
        if (exact) {
            assertThat(records.tailMap(offset).values())
                    .as("repeated record: %s", query)
                    .noneMatch(history.getReadNumbers(lastReadNumber)::get);
        }
    }

    /** A copy cannot order an incarnation of which it has no record, and translates it to its log start. */
    private boolean hasIncarnationOf(NavigableMap<Long, Integer> copyRecords, int number) {
        Uuid topicId = history.getPositionAfter(number).topicId();
        return topicId.equals(getLog(ORIGIN).getTopicId())
                || copyRecords.values().stream()
                        .anyMatch(other ->
                                history.getPositionAfter(other).topicId().equals(topicId));
    }

    /** Returns the entry number at the offset of each retained record. */
    private NavigableMap<Long, Integer> readNumbers(TopicPartition partition) {
        NavigableMap<Long, Integer> numbers = new TreeMap<>();
        for (LogBatch batch : getLog(partition).getBatches(0, Integer.MAX_VALUE)) {
            for (LogRecord record : batch.readRecords()) {
                OriginHeader entry = OriginHeader.find(record.headers())
                        .orElseGet(() -> OriginLogModel.getCoordinates(getLog(ORIGIN), batch));
                numbers.put(record.offset(), history.getNumber(entry));
            }
        }
        return numbers;
    }

    private SimulatedLog getLog(TopicPartition partition) {
        return site.cluster.getLog(partition);
    }
}
