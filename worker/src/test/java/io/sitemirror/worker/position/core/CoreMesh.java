package io.sitemirror.worker.position.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** Three {@link CoreSite}s in virtual time. North is the origin. */
final class CoreMesh {
    private static final long START_TIME_MS = 1_700_000_000_000L;

    final CoreSite north = new CoreSite("north", 1, START_TIME_MS);
    final CoreSite east = new CoreSite("east", 2, START_TIME_MS - 40_000);
    final CoreSite harbor = new CoreSite("harbor", 3, START_TIME_MS + 90_000);
    final List<CoreSite> sites = List.of(north, east, harbor);

    /** Every message that was sent, for delivering outdated ones again. */
    final List<GroupEvent> sentMessages = new ArrayList<>();

    private final Set<CoreSite> isolatedSites = new HashSet<>();

    void isolateSite(CoreSite site) {
        isolatedSites.add(site);
    }

    boolean isIsolated(CoreSite site) {
        return isolatedSites.contains(site);
    }

    void restoreLinks() {
        isolatedSites.clear();
        sites.forEach(this::reconnectSite);
    }

    void takeOver(CoreSite site, boolean hasState) {
        site.takeOver(hasState);
        reconnectSite(site);
    }

    void advanceTime(Duration duration) {
        sites.forEach(site -> site.log.timeMs += duration.toMillis());
        for (int round = 0; round < 3; round++) {
            for (CoreSite site : sites) {
                site.runTasks();
                List<GroupEvent> messages = List.copyOf(site.outbox);
                site.outbox.clear();
                listPeers(site).forEach(peer -> sendMessages(messages, peer));
            }
        }
    }

    void advanceSeconds(int seconds) {
        advanceTime(Duration.ofSeconds(seconds));
    }

    List<Long> fetchOffsets(TopicPartition partition) {
        return sites.stream().map(site -> site.fetchOffset(partition)).toList();
    }

    private void reconnectSite(CoreSite site) {
        for (CoreSite peer : listPeers(site)) {
            sendMessages(peer.listMessages(site.name), site);
        }
        if (isolatedSites.isEmpty()) {
            site.applyEvent(new GroupEvent.ImportCompleted());
        }
        for (CoreSite peer : listPeers(site)) {
            sendMessages(site.listMessages(peer.name), peer);
        }
    }

    private void sendMessages(List<GroupEvent> messages, CoreSite target) {
        sentMessages.addAll(messages);
        messages.forEach(target::receiveMessage);
    }

    private List<CoreSite> listPeers(CoreSite site) {
        return sites.stream()
                .filter(peer -> !peer.equals(site) && !isIsolated(site) && !isIsolated(peer))
                .toList();
    }
}
