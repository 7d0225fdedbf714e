package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.Risk;
import io.sitemirror.worker.link.pacing.BudgetSplit;
import io.sitemirror.worker.status.SiteStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/** Compares the current write rate, sampled from log sizes, with {@code retention.bytes} and the link budgets. */
final class LoadCheck {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(3);

    /** Above this share of a budget's leasable rate, recovery takes more than four times as long as the outage. */
    private static final double MAX_BUDGET_SHARE = 0.8;

    private final Map<TopicPartition, Double> bytesPerSecond = new HashMap<>();
    private final SiteTopics topics;
    private final Findings findings;

    LoadCheck(SiteTopics topics, Findings findings) {
        this.topics = topics;
        this.findings = findings;
    }

    /** {@code measuredLinks} are the rates after compression, if workers are running and current. */
    void run(Admin admin, List<Integer> brokerIds, List<SiteStatus.Link> measuredLinks) throws InterruptedException {
        measuredLinks.forEach(link -> checkBudget(
                link.name(),
                Math.max(link.sentBitsPerS(), link.receivedBitsPerS()),
                link.budgetBitsPerS(),
                "on the wire"));
        try {
            long startNanos = System.nanoTime();
            Map<TopicPartition, Long> firstSizes = readLogSizes(admin, brokerIds);
            Thread.sleep(SAMPLE_INTERVAL.toMillis());
            double intervalSeconds = (System.nanoTime() - startNanos) / 1e9;
            readLogSizes(admin, brokerIds)
                    .forEach((partition, size) -> bytesPerSecond.put(
                            partition, Math.max(0, size - firstSizes.getOrDefault(partition, size)) / intervalSeconds));
        } catch (ExecutionException e) {
            findings.addWarning(
                    "load",
                    "Cannot read log sizes to measure the write rate: " + e.getCause(),
                    "Check that all brokers are up, and grant DESCRIBE on the cluster.");
            return;
        }
        checkRetentionBytes();
        if (measuredLinks.isEmpty()) {
            topics.config().links().forEach(this::checkUncompressedLoad);
        }
    }

    private static Map<TopicPartition, Long> readLogSizes(Admin admin, List<Integer> brokerIds)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> sizes = new HashMap<>();
        admin.describeLogDirs(brokerIds).allDescriptions().get().values().stream()
                .flatMap(directories -> directories.values().stream())
                .forEach(directory -> directory
                        .replicaInfos()
                        .forEach((partition, replica) -> sizes.merge(partition, replica.size(), Math::max)));
        return sizes;
    }

    private void checkRetentionBytes() {
        List<String> unsafeNames = topics.getOriginTopics().stream()
                .filter(this::exceedsRetentionBytes)
                .map(TopicDescription::name)
                .toList();
        if (unsafeNames.isEmpty()) {
            findings.addSuccess(
                    TopicConfig.RETENTION_BYTES_CONFIG,
                    "Holds " + DurabilityCheck.MIN_RETENTION.toHours()
                            + " hours of the current load on all origin topics.");
        } else {
            findings.addRisk(
                    Risk.SHORT_RETENTION,
                    topics.config(),
                    TopicConfig.RETENTION_BYTES_CONFIG,
                    "Holds under " + DurabilityCheck.MIN_RETENTION.toHours() + " hours of the current load: "
                            + Findings.summarizeNames(unsafeNames) + ".",
                    "Raise retention.bytes above what a partition receives during the longest outage.");
        }
    }

    private boolean exceedsRetentionBytes(TopicDescription topic) {
        long limit = topics.findConfig(topic, TopicConfig.RETENTION_BYTES_CONFIG)
                .map(Long::parseLong)
                .orElse(-1L);
        return limit >= 0
                && SiteTopics.listPartitions(List.of(topic)).stream()
                        .anyMatch(partition ->
                                bytesPerSecond.getOrDefault(partition, 0.0) * DurabilityCheck.MIN_RETENTION.toSeconds()
                                        > limit);
    }

    private void checkUncompressedLoad(String name, LinkConfig link) {
        List<String> remoteSites = link.getRemoteSites(topics.site());
        if (!remoteSites.isEmpty()) {
            double sent = remoteSites.stream()
                    .mapToDouble(target -> getBitsPerSecond(topics.getOriginTopics().stream()
                            .filter(topic -> topics.config().hasFlow(topics.site(), target, topic.name()))
                            .toList()))
                    .sum();
            double received = remoteSites.stream()
                    .mapToDouble(origin -> getBitsPerSecond(topics.getCopies(origin)))
                    .sum();
            checkBudget(name, Math.max(sent, received), link.budget().bitsPerSecond(), "before compression");
        }
    }

    private double getBitsPerSecond(List<TopicDescription> writtenTopics) {
        return 8
                * SiteTopics.listPartitions(writtenTopics).stream()
                        .mapToDouble(partition -> bytesPerSecond.getOrDefault(partition, 0.0))
                        .sum();
    }

    void checkBudget(String link, double bitsPerSecond, long budgetBitsPerSecond, String basis) {
        double share = bitsPerSecond / 8 / BudgetSplit.getLeasableRate(budgetBitsPerSecond / 8);
        String message = String.format(
                Locale.ROOT,
                "This site's load on link %s is %.1f Mbit/s %s, %.0f%% of the budget.",
                link,
                bitsPerSecond / 1e6,
                basis,
                100 * bitsPerSecond / budgetBitsPerSecond);
        if (share > MAX_BUDGET_SHARE) {
            findings.addWarning(
                    "budget",
                    message + " A backlog would shrink slowly or never.",
                    "Raise the budget, or exclude topics.");
        } else {
            findings.addSuccess(
                    "budget",
                    message
                            + String.format(
                                    Locale.ROOT, " Recovery takes about %.2f times an outage.", share / (1 - share)));
        }
    }
}
