package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.proto.GroupCommand;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** The blocking client behind {@code delete-group}, {@code reset-offsets} and {@code rehearse}. Each wait lasts up to {@code timeout}. */
public record GroupCommandClient(PositionsClient client, Duration timeout) {
    /**
     * The sites that do not yet reflect a deletion.
     *
     * @param unreachableSites delete the group when they return
     * @param remainingSites answer, and still have offsets of the group
     */
    public record Deletion(List<String> unreachableSites, List<String> remainingSites) {}

    /** Returns why a condition does not hold yet, or nothing if it does. */
    @FunctionalInterface
    private interface Condition {
        List<String> listFailures() throws IOException, InterruptedException;
    }

    /** Throws {@link IOException} unless {@code group} stops at all sites, or at the reachable ones if {@code allowsUnreachable}. */
    public void waitUntilGroupStops(String group, boolean allowsUnreachable) throws IOException, InterruptedException {
        requireCondition(() -> {
            PositionsResponse response = queryAllSites(group);
            return Stream.concat(
                            response.getGroupsList().stream()
                                    .filter(summary -> summary.getActive() || summary.getFailed())
                                    .map(summary -> "It has members or recent commits at " + summary.getSite() + "."),
                            listUnreachableSites(response).stream()
                                    .filter(unused -> !allowsUnreachable)
                                    .map(name -> "Site " + name + " does not answer."))
                    .distinct()
                    .toList();
        });
    }

    /** Stores the deletion of {@code group} at the client's site, and waits until the reachable sites have deleted its offsets. */
    public Deletion deleteGroup(String group) throws IOException, InterruptedException {
        long generation = sendCommand(createCommand(group, GroupCommand.Kind.DELETE)).getGroupsList().stream()
                .mapToLong(GroupSummary::getGeneration)
                .max()
                .orElse(0);
        TreeSet<String> unreachableSites = new TreeSet<>();
        List<String> remainingSites = waitUntil(() -> {
            PositionsResponse response = queryAllSites(group);
            unreachableSites.clear();
            unreachableSites.addAll(listUnreachableSites(response));
            return response.getGroupsList().stream()
                    .filter(summary -> summary.getHasOffsets() || summary.getGeneration() < generation)
                    .map(GroupSummary::getSite)
                    .distinct()
                    .sorted()
                    .toList();
        });
        return new Deletion(List.copyOf(unreachableSites), remainingSites);
    }

    /** Makes {@code offsets}, which the caller has just committed for {@code group}, supersede the positions of all sites. */
    public void storeReset(String group, Map<TopicPartition, Long> offsets) throws IOException, InterruptedException {
        GroupCommand.Builder command = createCommand(group, GroupCommand.Kind.RESET);
        offsets.forEach((partition, offset) -> command.addOffsetsBuilder()
                .setTopic(partition.topic())
                .setPartition(partition.partition())
                .setOffset(offset));
        requireCondition(() -> {
            try {
                sendCommand(command);
                return List.of();
            } catch (IOException e) {
                // The workers may not have read the commit yet.
                return List.of(String.valueOf(e.getMessage()));
            }
        });
    }

    /** Keeps the new {@code group} from being mirrored. */
    public void markRehearsal(String group) throws IOException, InterruptedException {
        sendCommand(createCommand(group, GroupCommand.Kind.REHEARSE));
    }

    /** Throws {@link IOException} unless each position of {@code group} at the client's site gets its offset. */
    public void waitUntilTranslated(String group) throws IOException, InterruptedException {
        requireCondition(() -> client.getPositions(group).stream()
                .filter(position -> position.state() == TranslationState.REJECTED
                        || (position.state() == TranslationState.PENDING && position.committedOffset() < 0))
                .limit(1)
                .map(position ->
                        "Its position in " + position.topic() + "-" + position.partition() + " is not translated.")
                .toList());
    }

    private static GroupCommand.Builder createCommand(String group, GroupCommand.Kind kind) {
        return GroupCommand.newBuilder().setGroup(group).setKind(kind);
    }

    private PositionsResponse sendCommand(GroupCommand.Builder command) throws IOException, InterruptedException {
        PositionsResponse response = client.sendRequest(PositionsRequest.newBuilder()
                .setGroup(command.getGroup())
                .addCommands(command)
                .build());
        if (!response.getCommandsStored()) {
            throw new IOException("The worker of group " + command.getGroup()
                    + " does not know this command; upgrade all workers first.");
        }
        return response;
    }

    private PositionsResponse queryAllSites(String group) throws IOException, InterruptedException {
        return client.sendRequest(PositionsRequest.newBuilder()
                .setGroupPattern(Pattern.quote(group))
                .setIncludeMembers(true)
                .build());
    }

    private static List<String> listUnreachableSites(PositionsResponse response) {
        return response.getSitesList().stream()
                .filter(name -> !response.getCompleteSitesList().contains(name))
                .toList();
    }

    private void requireCondition(Condition condition) throws IOException, InterruptedException {
        List<String> failures = waitUntil(condition);
        if (!failures.isEmpty()) {
            throw new IOException(String.join(" ", failures));
        }
    }

    /** Returns the last failures of {@code condition}. */
    private List<String> waitUntil(Condition condition) throws IOException, InterruptedException {
        long startMs = client.clock.getMonotonicTimeMs();
        List<String> failures = condition.listFailures();
        while (!failures.isEmpty() && client.getElapsedMs(startMs) < timeout.toMillis()) {
            client.clock.sleep(PositionsClient.MIN_POLL_INTERVAL_MS);
            failures = condition.listFailures();
        }
        return failures;
    }
}
