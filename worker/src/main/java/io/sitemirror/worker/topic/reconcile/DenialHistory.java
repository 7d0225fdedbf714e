package io.sitemirror.worker.topic.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.topic.catalog.CatalogEntry.DenialVersions;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclPermissionType;

/** Lets other sites tell a deleted denial from one that a restore has lost. */
final class DenialHistory {
    private static final int MAX_VERSION_COUNT = 1_000;
    private static final DenialVersions EMPTY = new DenialVersions("", List.of());

    private DenialHistory() {}

    /** Stores a new version if the denials among {@code acls} have changed, and returns the recent versions, oldest first. */
    static List<Long> updateVersions(CatalogStore store, Set<AclBinding> acls) {
        String denials = acls.stream()
                .filter(acl -> acl.entry().permissionType() == AclPermissionType.DENY)
                .map(AclBinding::toString)
                .sorted()
                .collect(Collectors.joining());
        String digest = UUID.nameUUIDFromBytes(denials.getBytes(UTF_8)).toString();
        DenialVersions current = getVersions(store.getState());
        if (!current.digest().equals(digest)) {
            List<Long> stored = getVersions(store.readStoredState()).versions();
            current = new DenialVersions(
                    digest,
                    Stream.concat(
                                    stored.stream().skip(Math.max(0, stored.size() + 1 - MAX_VERSION_COUNT)),
                                    Stream.of(Uuid.randomUuid().getLeastSignificantBits()))
                            .toList());
            store.updateEntries(List.of(current), List.of());
        }
        return current.versions();
    }

    private static DenialVersions getVersions(CatalogState state) {
        return (DenialVersions) state.entries().getOrDefault(DenialVersions.KEY, EMPTY);
    }
}
