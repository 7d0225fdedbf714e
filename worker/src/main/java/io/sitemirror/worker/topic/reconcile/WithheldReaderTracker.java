package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.catalog.CatalogEntry.WithheldReaders;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** Remembers for whom a copy was withheld, because a peer serves it those records also after their topic's recreation. */
final class WithheldReaderTracker {
    private final List<WithheldReaders> changes = new ArrayList<>();
    private final List<WithheldReaders> deletions = new ArrayList<>();
    private final CatalogStore store;
    private Map<String, List<WithheldReaders>> entriesByName = Map.of();

    WithheldReaderTracker(CatalogStore store) {
        this.store = store;
    }

    /** Stores the results of the previous cycle. */
    void startCycle() {
        store.updateEntries(changes, deletions);
        changes.clear();
        deletions.clear();
        entriesByName = store.getState().getEntries(WithheldReaders.class).stream()
                .collect(Collectors.groupingBy(WithheldReaders::name));
    }

    /** Records the result of a comparison with the origin topic {@code topicId}. */
    void setReaders(String name, Uuid topicId, Set<String> principals) {
        if (principals.isEmpty()) {
            listEntries(name)
                    .filter(entry -> entry.originTopicId().equals(topicId))
                    .forEach(deletions::add);
        } else {
            changes.add(new WithheldReaders(name, topicId, principals));
        }
    }

    void forgetCopy(String name) {
        listEntries(name).forEach(deletions::add);
    }

    /** Returns the principals of all origin topics other than {@code currentTopicId}. */
    Stream<String> listFormerReaders(String name, Uuid currentTopicId) {
        return listEntries(name)
                .filter(entry -> !entry.originTopicId().equals(currentTopicId))
                .flatMap(entry -> entry.principals().stream());
    }

    private Stream<WithheldReaders> listEntries(String name) {
        return entriesByName.getOrDefault(name, List.of()).stream();
    }
}
