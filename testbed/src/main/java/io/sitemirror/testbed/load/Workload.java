package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.FailureScope;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.MoveStatistics;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Runs a load against a set of sites and feeds a {@link HistoryChecker}. Call {@link #startRecords},
 * {@link #startGroups} and {@link #stop} in that order, then {@link HistoryChecker#finish}.
 */
public final class Workload implements AutoCloseable {
    /** What is outstanding counts as lost once nothing has arrived for this long. */
    private static final int PROGRESS_TIMEOUT_MS = 30_000;

    private static final int PARTITIONS_PER_READER = 600;
    private static final int READERS_PER_THREAD = 3;
    private static final int POLL_INTERVAL_MS = 200;
    private static final int PRODUCER_STOP_TIMEOUT_MS = 60_000;

    private final LoadContext context;
    private final List<SiteClients> sites;
    private final LoadTopics topics;
    private final GroupPopulation groups;
    private final List<PositionObserver> observers = new ArrayList<>();

    private final List<KafkaEventLoop> readerLoops = new ArrayList<>();
    private final List<Thread> producerThreads = new ArrayList<>();

    private boolean lagProbesStarted;

    /** Connects to {@code bootstrapServers}, whose iteration order defines the site indexes. */
    public Workload(LoadOptions options, Map<String, String> bootstrapServers, RunClock clock) {
        LoadContext loadContext = new LoadContext(options, bootstrapServers, clock);
        context = loadContext;
        sites = IntStream.range(0, bootstrapServers.size())
                .mapToObj(site -> SiteClients.connect(loadContext, site))
                .toList();
        topics = new LoadTopics(context, sites);
        groups = new GroupPopulation(context, sites);
    }

    public HistoryChecker getChecker() {
        return context.checker;
    }

    public LoadCounts getCounts() {
        return new LoadCounts(
                context.scheduledRecords.sum(),
                context.savedRecords.sum(),
                context.payloadBytes.sum(),
                context.scheduledCommits.sum(),
                context.savedCommits.sum(),
                context.changedPositions.sum());
    }

    /** Creates the topics, waits for their remote topics, and starts the producers and readers. */
    public void startRecords() throws InterruptedException {
        for (int site = 0; site < sites.size(); site++) {
            topics.createAt(site);
        }
        for (int site = 0; site < sites.size(); site++) {
            topics.waitUntilReadable(site);
        }
        startReaders(LogReader.Mode.COMMITTED);
        startReaders(LogReader.Mode.UNCOMMITTED);
        for (int site = 0; site < sites.size(); site++) {
            startFetchReaders(site);
            producerThreads.add(context.threads.startThread(
                    "producer-" + site,
                    new SiteProducer(context, site, sites.get(site).clients())));
        }
    }

    /** Starts the readers that measure copy lag percentiles, unless they are running. */
    public void startLagProbes() {
        if (!lagProbesStarted) {
            lagProbesStarted = true;
            startReaders(LogReader.Mode.LAG_PROBE);
        }
    }

    public void startGroups() {
        groups.getStockGroups().forEach(group -> context.threads.startThread("consumer", group));
        IntStream.range(0, sites.size()).mapToObj(groups::startAt).forEach(observers::add);
        for (int site = 0; site < sites.size(); site++) {
            context.threads.startThread("unclamped-" + site, new UnclampedPositionReader(context, site));
        }
    }

    public void setProducersPaused(boolean paused) {
        context.producersPaused = paused;
    }

    /** Samples the lag of every copy each 100 ms instead of up to each second, at twice the CPU. */
    public void setPreciseLag(boolean precise) {
        context.preciseLag = precise;
    }

    public boolean isLagPrecise() {
        return context.preciseLag;
    }

    public void setCommitsPaused(boolean paused) {
        context.commitsPaused = paused;
    }

    /** Removes the checker's reads from the brokers' load. The readers catch up afterwards; lag is invalid until then. */
    public void setReadersPaused(boolean paused) {
        context.readersPaused = paused;
    }

    /**
     * Delays the lightweight groups by up to 20 s. After an increase they commit unchanged positions for that long;
     * after the producers pause, they keep advancing for that long.
     */
    public void setProcessingDelay(Duration delay) {
        context.processingDelayMs = (int) delay.toMillis();
    }

    /** Lets every group, including the lagging ones, commit the latest records from now on. */
    public void removeProcessingDelays() {
        context.processingDelaysRemoved = true;
    }

    /** Begins to move all groups that started at {@code homeSite} to {@code targetSites}, and returns their number. */
    public int moveGroups(String homeSite, List<String> targetSites, MoveStatistics move) {
        List<String> names = context.checker.getSites();
        return groups.moveGroups(
                names.indexOf(homeSite),
                targetSites.stream().map(names::indexOf).toList(),
                move);
    }

    /** Returns whether {@code OffsetFetch} has succeeded for every offsets partition since the outage of {@code site}. */
    public boolean areCoordinatorsAvailable(int site) {
        return observers.get(site).areCoordinatorsAvailable();
    }

    /** Returns the groups and partitions that have a replica on one broker. */
    public FailureScope describeBroker(int site, int brokerId) throws InterruptedException {
        return topics.describeBroker(site, brokerId);
    }

    /** Returns a group without topics or consumers. No other may have the same {@code name} and {@code index}. */
    public ScriptedGroup createScriptedGroup(String name, int index) {
        return new ScriptedGroup(context, sites, context.options.createName(name, index));
    }

    public BrokerProbe startBrokerProbe(int site) throws InterruptedException {
        BrokerProbe probe = new BrokerProbe(context.clock, sites.get(site).observerLoop(), topics.listBrokerIds(site));
        probe.start();
        return probe;
    }

    public StableOffsetProbe startStableOffsetProbe(int site) {
        StableOffsetProbe probe = new StableOffsetProbe(context, site, sites.get(site));
        sites.get(site).eventLoop().execute(probe::fetchAllGroups);
        return probe;
    }

    public TransactionTimes getTransactionTimes(int site) {
        return context.transactionTimes.get(site);
    }

    /** Throws if a client has ended with an exception. */
    public void checkClients() {
        context.threads.throwIfFailed();
    }

    /** Stops the producers, lets every group commit the end of its partitions, and waits for all of it to arrive. */
    public void stop() throws InterruptedException {
        context.finishing = true;
        context.readersPaused = false;
        removeProcessingDelays();
        for (Thread thread : producerThreads) {
            thread.join(PRODUCER_STOP_TIMEOUT_MS);
            if (thread.isAlive()) {
                throw new IllegalStateException(
                        thread.getName() + " is still blocked after " + PRODUCER_STOP_TIMEOUT_MS + " ms");
            }
        }
        if (!context.checker.getGroups().isEmpty()) {
            Thread.sleep(LoadOptions.COMMIT_INTERVAL_MS + 2L * POLL_INTERVAL_MS);
        }
        context.commitsPaused = true;
        waitForOutstanding();
        for (int site = 0; site < sites.size(); site++) {
            context.checker.checkTopicNames(site, topics.listNames(site), context.clock.getTimeMs());
        }
    }

    @Override
    public void close() {
        context.closed = true;
        context.finishing = true;
        readerLoops.forEach(KafkaEventLoop::close);
        sites.forEach(SiteClients::close);
        context.threads.stopThreads();
    }

    private void waitForOutstanding() throws InterruptedException {
        long lowestCount = Long.MAX_VALUE;
        int lastProgressMs = context.clock.getTimeMs();
        while (lowestCount > 0 && context.clock.getTimeMs() - lastProgressMs < PROGRESS_TIMEOUT_MS) {
            Thread.sleep(POLL_INTERVAL_MS);
            checkClients();
            long outstandingCount = context.checker.countOutstanding();
            if (outstandingCount < lowestCount) {
                lowestCount = outstandingCount;
                lastProgressMs = context.clock.getTimeMs();
            }
        }
    }

    private void startReaders(LogReader.Mode mode) {
        for (int site = 0; site < sites.size(); site++) {
            context.threads.startThread(mode + "-reader", LogReader.create(context, site, mode));
        }
    }

    private void startFetchReaders(int site) {
        List<PartitionHistory> partitions = context.checker.getPartitions().stream()
                .filter(partition -> !context.usesStockClients(partition))
                .toList();
        for (int start = 0; start < partitions.size(); start += PARTITIONS_PER_READER) {
            int readerIndex = start / PARTITIONS_PER_READER % READERS_PER_THREAD;
            if (readerIndex == 0) {
                readerLoops.add(context.threads.startEventLoop(
                        "reader-" + site, sites.get(site).clients()));
            }
            KafkaEventLoop eventLoop = readerLoops.get(readerLoops.size() - 1);
            FetchReader reader = new FetchReader(
                    context,
                    site,
                    partitions.subList(start, Math.min(partitions.size(), start + PARTITIONS_PER_READER)),
                    eventLoop,
                    readerIndex,
                    (double) start / partitions.size());
            eventLoop.execute(reader::startRound);
        }
    }
}
