package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Adopted;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Candidate;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Decision;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Deferred;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/** Stores the decisions of a {@link CopyAdopter}. An adoption is durable before its copy becomes writable. */
record AdoptionStep(ReconcilerContext context, CopyAdopter adopter) {
    /** Adopts what it can of the copies of {@code origins}, and returns the names of the deferred ones. */
    Set<String> adoptCopies(CatalogState state, List<OriginTopic> origins) {
        Map<String, List<Candidate>> candidatesBySite = new HashMap<>();
        for (OriginTopic origin : origins) {
            String name = OriginPartition.getRemoteTopicName(origin.site(), origin.name());
            Local local = state.getLocal(name);
            if (local == null || state.findAdoption(name, local.topicId()) == null) {
                candidatesBySite
                        .computeIfAbsent(origin.site(), unused -> new ArrayList<>())
                        .add(new Candidate(name, local == null ? 0 : local.partitionCount(), origin));
            }
        }
        Set<String> deferredNames = new HashSet<>();
        List<Adoption> adoptions = new ArrayList<>();
        candidatesBySite.forEach((site, candidates) -> inspectCandidates(site, candidates)
                .forEach((name, decision) -> {
                    if (decision instanceof Adopted adopted) {
                        adoptions.add(new Adoption(
                                name,
                                Objects.requireNonNull(state.getLocal(name)).topicId(),
                                adopted.prefixes()));
                    } else if (decision instanceof Deferred deferred) {
                        deferredNames.add(name);
                        context.problems().report("adoption_deferred", name, deferred.cause(), deferred.fix());
                    }
                }));
        context.store().updateEntries(adoptions, List.of());
        return deferredNames;
    }

    private Map<String, Decision> inspectCandidates(String site, List<Candidate> candidates) {
        try {
            return adopter.inspectCandidates(site, candidates);
        } catch (InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            Decision deferred = new Deferred(
                    "The copies from site " + site + " cannot be inspected: " + e,
                    "Check the brokers and the workers' permissions; the operation is retried.");
            return candidates.stream().collect(Collectors.toMap(Candidate::name, unused -> deferred));
        }
    }
}
