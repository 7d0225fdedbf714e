package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.export.RelayedTopics.RelayedTopic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/**
 * Stores the results of a {@link PeerAdopter}. An adoption is durable before its copy becomes writable.
 *
 * @param configuredTopicIds the reserved topics that have got a copy's configs, to which the caller adds
 */
record PeerAdoptionStep(ReconcilerContext context, PeerAdopter adopter, Set<Uuid> configuredTopicIds) {
    /**
     * The copies that must not become writable in this cycle.
     *
     * @param missingNames those of {@code deferredNames} whose topics must be created
     * @param receivingCopies those whose transfers have requested other configs, by name
     */
    record Result(Set<String> deferredNames, Set<String> missingNames, Map<String, ExistingCopy> receivingCopies) {}

    /** Advances the copies of {@code origins}, which are not writable and are keyed by the copy's name. */
    Result adoptCopies(Map<String, OriginTopic> origins, List<RelayedTopic> relayedTopics) {
        CatalogState state = context.store().getState();
        Result result = new Result(new HashSet<>(), new HashSet<>(), new HashMap<>());
        List<Adoption> adoptions = new ArrayList<>();
        if (origins.isEmpty()) {
            configuredTopicIds.clear();
            return result;
        }
        Map<String, List<RelayedTopic>> offers = relayedTopics.stream()
                .collect(Collectors.groupingBy(relayed -> OriginPartition.getRemoteTopicName(
                        relayed.origin().site(), relayed.origin().name())));
        origins.forEach((name, origin) -> {
            Local local = state.getLocal(name);
            List<RelayedTopic> copies = offers.getOrDefault(name, List.of());
            List<String> peers = copies.stream()
                    .filter(RelayedTopic::adopted)
                    .map(RelayedTopic::peer)
                    .sorted()
                    .toList();
            // A peer without an adoption can serve the records with their origin headers.
            if (peers.isEmpty() || (local == null ? peers.size() < copies.size() : !isReserved(state, local))) {
                return;
            }
            Uuid topicId = local == null ? Uuid.ZERO_UUID : local.topicId();
            // A peer may have listed further partitions since the topic's creation.
            OriginTopic existing = local == null
                    ? origin
                    : new OriginTopic(
                            origin.site(), origin.name(), origin.topicId(), local.partitionCount(), origin.configs());
            PeerAdopter.Progress progress = adopter.advanceTransfer(
                    new PeerAdopter.Candidate(name, topicId, existing, peers, configuredTopicIds.contains(topicId)));
            if (progress instanceof PeerAdopter.Complete complete) {
                adoptions.add(new Adoption(name, topicId, complete.prefixes()));
            } else if (progress instanceof PeerAdopter.TopicMissing) {
                result.deferredNames().add(name);
                result.missingNames().add(name);
            } else if (progress instanceof PeerAdopter.Pending pending) {
                result.deferredNames().add(name);
                if (local != null && pending.requiresConfigs()) {
                    result.receivingCopies().put(name, new ExistingCopy(topicId, origin, null, true, true));
                }
                context.problems()
                        .report(
                                "adoption_deferred",
                                name,
                                pending.cause(),
                                "Wait, or remove the cause of a failure. Deleting this site's copy starts the transfer again.");
            }
        });
        context.store().updateEntries(adoptions, List.of());
        return result;
    }

    /** A topic with stored configs was exported as an origin. */
    private static boolean isReserved(CatalogState state, Local local) {
        return state.getCopy(local.name()) != null
                && local.configs().isEmpty()
                && state.findAdoption(local.name(), local.topicId()) == null;
    }
}
