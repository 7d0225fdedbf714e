package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.MoveStatistics;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.runtime.ThreadPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The load's groups, homed evenly over the sites. Each reads one topic and its copies: a stock consumer all of their
 * partitions, a lightweight group ten. One group in 4,000 reads all topics instead, and one in ten lags by 15 s.
 */
final class GroupPopulation {
    private static final int STOCK_CONSUMERS_PER_SITE = 2;
    private static final int PARTITIONS_PER_GROUP = 10;
    private static final int READ_ALL_GROUP_PERIOD = 4_000;
    private static final int LAGGING_GROUP_PERIOD = 10;
    private static final int RAMP_UP_STEP_COUNT = 100;
    private static final int GROUP_LAG_MS = 15_000;
    private static final Duration COMMIT_TICK = Duration.ofMillis(10);
    private static final Duration OBSERVATION_TICK = Duration.ofMillis(50);

    private final LoadContext context;
    private final List<SiteClients> sites;
    private final List<StockConsumerGroup> stockGroups = new ArrayList<>();
    private final List<LightweightGroup> lightweightGroups = new ArrayList<>();

    GroupPopulation(LoadContext context, List<SiteClients> sites) {
        this.context = context;
        this.sites = sites;
        SplittableRandom random = context.options.createRandom("groups", 0);
        List<PartitionHistory> allPartitions = context.checker.getPartitions();
        List<Map.Entry<String, List<PartitionHistory>>> topics = List.copyOf(allPartitions.stream()
                .collect(Collectors.groupingBy(
                        partition -> partition
                                .getTopicPartition(partition.getOrigin())
                                .topic(),
                        TreeMap::new,
                        Collectors.toList()))
                .entrySet());
        int groupCount = context.options.getGroupCount();
        for (int index = 0; index < groupCount; index++) {
            Map.Entry<String, List<PartitionHistory>> topic = topics.get(random.nextInt(topics.size()));
            int site = index % sites.size();
            if (index < STOCK_CONSUMERS_PER_SITE * sites.size()) {
                GroupHistory history =
                        context.checker.addGroup(context.options.createName("consumer", index), site, topic.getValue());
                stockGroups.add(new StockConsumerGroup(context, history, topic.getKey()));
            } else {
                List<PartitionHistory> partitions = lightweightGroups.size() % READ_ALL_GROUP_PERIOD == 0
                        ? allPartitions
                        : samplePartitions(topic.getValue(), random);
                GroupHistory history =
                        context.checker.addGroup(context.options.createName("group", index), site, partitions);
                lightweightGroups.add(new LightweightGroup(
                        context, sites, history, random.nextInt(LAGGING_GROUP_PERIOD) == 0 ? GROUP_LAG_MS : 0));
            }
        }
    }

    List<StockConsumerGroup> getStockGroups() {
        return stockGroups;
    }

    /** Starts the lightweight groups' commits, and the observation of all groups, at {@code site}. */
    PositionObserver startAt(int site) {
        KafkaEventLoop commitLoop = sites.get(site).eventLoop();
        commitLoop.execute(() -> commitLoop.scheduleRepeatedly(COMMIT_TICK, new CommitTimer(site)));
        KafkaEventLoop observerLoop = sites.get(site).observerLoop();
        PositionObserver observer = new PositionObserver(
                context,
                site,
                new GroupOffsetClient(observerLoop.getBrokerClient(), site),
                new LogEndChecker(context.clock, site, observerLoop));
        observerLoop.execute(ThreadPriority::raiseCurrentPriority);
        observerLoop.execute(() -> observerLoop.scheduleRepeatedly(OBSERVATION_TICK, observer::fetchDuePositions));
        return observer;
    }

    /** Distributes the groups of {@code homeSite} over {@code targetSites}, and returns their number. */
    int moveGroups(int homeSite, List<Integer> targetSites, MoveStatistics move) {
        List<MovableGroup> groups = Stream.<MovableGroup>concat(stockGroups.stream(), lightweightGroups.stream())
                .filter(group -> group.getHomeSite() == homeSite)
                .toList();
        for (int index = 0; index < groups.size(); index++) {
            groups.get(index).moveTo(targetSites.get(index % targetSites.size()), move);
        }
        return groups.size();
    }

    private static List<PartitionHistory> samplePartitions(List<PartitionHistory> partitions, SplittableRandom random) {
        return random.ints(0, partitions.size())
                .distinct()
                .limit(Math.min(PARTITIONS_PER_GROUP, partitions.size()))
                .mapToObj(partitions::get)
                .toList();
    }

    /** Spreads the groups' commits evenly over the commit interval. */
    private final class CommitTimer implements Runnable {
        private final int site;
        private final int startMs = context.clock.getTimeMs();
        private long nextSlot = getCurrentSlot();

        CommitTimer(int site) {
            this.site = site;
        }

        @Override
        public void run() {
            long endSlot = getCurrentSlot();
            if (context.isCommitting(site)) {
                double startedRatio = (context.clock.getTimeMs() - startMs + 1.0)
                        / context.options.getGroupRampUp().toMillis();
                for (long slot = nextSlot; slot < endSlot; slot++) {
                    int index = (int) (slot % lightweightGroups.size());
                    if (index % RAMP_UP_STEP_COUNT < startedRatio * RAMP_UP_STEP_COUNT) {
                        lightweightGroups.get(index).commitAt(site);
                    }
                }
            }
            nextSlot = endSlot;
        }

        private long getCurrentSlot() {
            return (long) context.clock.getTimeMs() * lightweightGroups.size() / LoadOptions.COMMIT_INTERVAL_MS;
        }
    }
}
