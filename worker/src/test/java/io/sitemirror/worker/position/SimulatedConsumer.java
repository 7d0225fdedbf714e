package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** One group that reads the {@code orders} of all sites, at one site at a time, and checks P4 against its history. */
final class SimulatedConsumer {
    private final String group;
    private final SimulatedMesh mesh;
    private final boolean usesMembership;
    private final Map<String, Long> positions = new TreeMap<>();

    /** By origin, the commits that a translation may still derive from. */
    private final Map<String, TreeSet<Long>> validCommits = new HashMap<>();

    /** By origin, the last commit that changed an offset, and later ones that repeated a site's offset. */
    private final Map<String, Set<Long>> latestCommits = new HashMap<>();

    /** By origin, the highest commit since one last lowered a site's offset. */
    private final Map<String, Long> maxCommitsSinceRewind = new HashMap<>();

    private SimulatedSite site;
    private long joinOffset = Long.MAX_VALUE;

    SimulatedConsumer(String group, SimulatedMesh mesh, SimulatedSite site, boolean usesMembership) {
        this.group = group;
        this.mesh = mesh;
        this.usesMembership = usesMembership;
        startAt(site);
    }

    SimulatedSite getSite() {
        return site;
    }

    /** Moves to {@code target}. After a {@code crash}, the old site lists the members until {@link #expireMembers}. */
    void moveTo(SimulatedSite target, boolean crash) {
        site.coordinator.readLogs();
        if (usesMembership && !crash) {
            site.leaveGroup(group);
        }
        startAt(target);
    }

    void expireMembers() {
        mesh.sites.stream()
                .filter(other -> usesMembership && !other.equals(site))
                .forEach(other -> other.leaveGroup(group));
    }

    /** Returns whether an open translation transaction keeps the consumer from fetching its start positions. */
    boolean isWaitingForPositions() {
        return positions.isEmpty() && !site.coordinator.isStable(group);
    }

    /** Processes between {@code minCount} and 20 more records of each partition, if available, and commits. */
    void consumeRecords(int minCount) {
        if (positions.isEmpty() && site.coordinator.isStable(group)) {
            SimulatedMesh.SITE_NAMES.forEach(origin -> positions.put(origin, fetchStartPosition(origin)));
        }
        positions.replaceAll((origin, position) ->
                Math.min(site.getEndOffset(origin), position + Math.max(minCount, mesh.random.nextInt(30) - 10)));
        // Progress that merely reaches the site's translated offset would not start a generation.
        positions.replaceAll(
                (origin, position) -> position == site.fetchPosition(group, origin) ? position + minCount : position);
        positions.forEach(this::commitPosition);
    }

    void rewindPositions() {
        positions.replaceAll((origin, position) -> position / 2);
        positions.forEach(this::commitPosition);
    }

    /** P4, and that an active group keeps its own positions. */
    void checkTranslation(
            SimulatedSite target, GroupRecord.OffsetCommit commit, long recordOffset, boolean replacesOffset) {
        String origin = target.getOrigin(commit.partition());
        long position = commit.offset() - target.getShift(origin);
        if (position > target.getEndOffset(origin)) {
            throw new AssertionError("P4: " + commit + " at " + target.name + " points past the copy");
        }
        if (position > validCommits.get(origin).last()) {
            throw new AssertionError("P4: " + commit + " at " + target.name + " skips records after "
                    + validCommits.get(origin).last());
        }
        if (target.equals(site) && replacesOffset && recordOffset > joinOffset) {
            throw new AssertionError(commit + " replaces an offset of the active group at " + target.name);
        }
    }

    /** P5. From here on, no translation may derive from an earlier commit. */
    void checkFreshness() {
        latestCommits.forEach((origin, latest) -> {
            for (SimulatedSite target : mesh.sites) {
                if (target.equals(site) && usesMembership && positions.isEmpty()) {
                    // Members that have not committed yet keep the offsets that they found.
                    continue;
                }
                assertThat(target.fetchPosition(group, origin))
                        .as("P5: %s, origin %s, at %s, consuming at %s", group, origin, target.name, site.name)
                        .isIn(latest);
            }
            validCommits.get(origin).retainAll(latest);
        });
    }

    /** Even if commits were concurrent, every other site has applied the last rewind or reports a conflict. */
    void checkLastRewind() {
        maxCommitsSinceRewind.forEach((origin, maxCommit) -> {
            for (SimulatedSite target : mesh.sites) {
                if (!target.equals(site) && !target.hasConflict(group, origin)) {
                    assertThat(target.fetchPosition(group, origin))
                            .as("Rewind: %s, origin %s, at %s, consuming at %s", group, origin, target.name, site.name)
                            .isBetween(0L, maxCommit);
                }
            }
        });
    }

    void resolveConflicts() {
        site.resolveConflicts(group);
    }

    private void startAt(SimulatedSite target) {
        site = target;
        positions.clear();
        joinOffset = usesMembership ? site.joinGroup(group, SimulatedMesh.SITE_NAMES) : Long.MAX_VALUE;
    }

    private long fetchStartPosition(String origin) {
        if (!validCommits.containsKey(origin)) {
            return 0;
        }
        long position = site.fetchPosition(group, origin);
        assertThat(position)
                .as("P4: start of %s, origin %s, at %s", group, origin, site.name)
                .isBetween(0L, validCommits.get(origin).last());
        return position;
    }

    private void commitPosition(String origin, long position) {
        if (position < site.fetchPosition(group, origin)) {
            maxCommitsSinceRewind.remove(origin);
        }
        maxCommitsSinceRewind.merge(origin, position, Math::max);
        if (position != site.fetchPosition(group, origin)) {
            latestCommits.put(origin, new HashSet<>());
        }
        latestCommits.get(origin).add(position);
        validCommits.computeIfAbsent(origin, unused -> new TreeSet<>()).add(position);
        if (mesh.random.nextInt(4) > 0) {
            site.commitPosition(group, origin, position);
            return;
        }
        long offset = position + site.getShift(origin);
        site.coordinator
                .commitInTransaction(group, site.getPartition(origin), new OffsetAndMetadata(offset))
                .accept(true);
        site.coordinator
                .commitInTransaction(group, site.getPartition(origin), new OffsetAndMetadata(offset + 1))
                .accept(false);
    }
}
