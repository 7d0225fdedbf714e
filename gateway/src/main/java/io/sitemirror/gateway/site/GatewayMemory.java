package io.sitemirror.gateway.site;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What a gateway has observed across the generations of its route. Only the resets are stored. Thread-safe. */
public final class GatewayMemory implements AutoCloseable {
    /** A site whose topics have not been read by then counts as unreachable. */
    static final Duration LOAD_TIMEOUT = Duration.ofSeconds(3);

    private final MemberRegistry members = new MemberRegistry(System::nanoTime);
    private final Map<String, TopicTail> tails = new HashMap<>();
    private final Set<String> unrestoredSites = ConcurrentHashMap.newKeySet();
    private final long startNanos = System.nanoTime();
    private final HistoryWitness witness;
    private final ResetTopic resets;

    /** Starts reading the histories and the resets of all sites. */
    public GatewayMemory(Deployment deployment, String routeName) {
        Map<String, KafkaClients> clientsBySite = deployment.createClients();
        resets = new ResetTopic(deployment, routeName);
        witness = new HistoryWitness(clientsBySite.keySet());
        clientsBySite.forEach((site, clients) -> {
            HistoryWitness.Reader reader = witness.createReader(site);
            tails.put(
                    site,
                    new TopicTail(
                            clients, site, SyncTopic.HISTORIES.topic(), reader::applyRecord, reader::publishChanges));
        });
    }

    MemberRegistry getMembers() {
        return members;
    }

    PendingResets getResets() {
        return resets.getResets();
    }

    HistoryWitness getWitness() {
        return witness;
    }

    /** Returns whether the witness has the entries that {@code site} would have lost in a restore. */
    private boolean hasEvidenceAbout(String site) {
        List<Boolean> loaded = tails.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(site))
                .map(entry -> entry.getValue().getLoaded().isDone())
                .toList();
        return !loaded.contains(false)
                || (System.nanoTime() - startNanos > LOAD_TIMEOUT.toNanos()
                        && (loaded.contains(true) || unrestoredSites.contains(site)));
    }

    /** Once {@code site} is marked as not restored, the witness sees a later restore by itself. */
    OriginAdmission.Evidence getEvidence(String site) {
        return new OriginAdmission.Evidence() {
            @Override
            public boolean isSufficient() {
                return hasEvidenceAbout(site);
            }

            @Override
            public void markUnrestored() {
                unrestoredSites.add(site);
            }
        };
    }

    @Override
    public void close() {
        tails.values().forEach(TopicTail::close);
        resets.close();
    }
}
