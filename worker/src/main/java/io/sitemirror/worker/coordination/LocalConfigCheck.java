package io.sitemirror.worker.coordination;

import io.sitemirror.worker.coordination.ShardAssignor.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the configuration files of one site's workers. A shard's owner applies its own file, so a worker with another file
 * would stop mirroring some of the site's topics and groups.
 */
final class LocalConfigCheck {
    private final WorkerContext context;
    private int mismatchTicks;

    LocalConfigCheck(WorkerContext context) {
        this.context = context;
    }

    /**
     * Returns the members that get no shards, because their files differ from that of each active worker. An active worker
     * keeps its shards, because the workers reload a changed file at different times. If no worker is active yet, the most
     * common file applies.
     */
    static Set<WorkerInfo> findStandbyWorkers(Collection<Member> members) {
        List<Member> activeMembers =
                members.stream().filter(LocalConfigCheck::isActive).toList();
        List<Member> references = activeMembers.isEmpty()
                ? members.stream()
                        .max(Comparator.comparingLong((Member member) -> countMatches(member, members))
                                .thenComparing(
                                        member -> member.worker().address().toString()))
                        .stream()
                        .toList()
                : activeMembers;
        return members.stream()
                .filter(member -> countMatches(member, references) == 0)
                .map(Member::worker)
                .collect(Collectors.toSet());
    }

    /** Reports a file that has differed from that of a peer for as long as a reload can take. */
    void onTick(Map<String, Long> localDigests, List<AnnouncementReceiver.SiteState> peers, boolean standby) {
        List<String> differences = peers.stream()
                .flatMap(peer -> {
                    List<String> sections = ConfigDigests.findDifferences(localDigests, peer.configDigests());
                    return sections.isEmpty()
                            ? Stream.empty()
                            : Stream.of(peer.senderAddress() + " in: " + String.join(", ", sections));
                })
                .sorted()
                .toList();
        String address = context.self().address().toString();
        mismatchTicks = differences.isEmpty() && !standby ? 0 : mismatchTicks + 1;
        if (mismatchTicks == 0) {
            context.problems().clear(RemoteSiteTracker.CONFIG_MISMATCH, address);
        } else if (mismatchTicks >= RemoteSiteTracker.REPORT_DELAY_TICKS) {
            context.problems()
                    .report(
                            RemoteSiteTracker.CONFIG_MISMATCH,
                            address,
                            "The configuration file of this worker differs from that of "
                                    + (differences.isEmpty() ? "the active workers" : "worker " + differences.get(0))
                                    + (standby ? ". This worker gets no shards." : "."),
                            "Deploy the same file to all workers. One Kafka cluster can have only one deployment.");
        }
    }

    /** A standby worker can own the sink shards of a site that only its own file lists. */
    private static boolean isActive(Member member) {
        return Stream.of(ShardPools.SOURCE, ShardPools.POSITION, ShardPools.LEADER)
                .anyMatch(pool ->
                        !member.ownedShards().getOrDefault(pool, List.of()).isEmpty());
    }

    private static long countMatches(Member member, Collection<Member> others) {
        return others.stream()
                .filter(other -> ConfigDigests.findDifferences(member.configDigests(), other.configDigests())
                        .isEmpty())
                .count();
    }
}
