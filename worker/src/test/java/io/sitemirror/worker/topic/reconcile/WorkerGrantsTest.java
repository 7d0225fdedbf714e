package io.sitemirror.worker.topic.reconcile;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class WorkerGrantsTest {
    private static final ResourcePattern COPIES =
            new ResourcePattern(ResourceType.TOPIC, "north.", PatternType.PREFIXED);
    private static final List<ImportedAcl> IMPORTS =
            List.of(new ImportedAcl("north", createAcl(COPIES, "User:reader", "*")));

    @Test
    void opensNoCopyToUnauthenticatedClients() {
        assertThat(createGrants("User:ANONYMOUS").findGrants(IMPORTS, List.of(), List.of()))
                .isEmpty();
    }

    @Test
    void keepsTheAccessOfUnauthenticatedWorkers() {
        List<ImportedAcl> grants = createGrants("User:ANONYMOUS").findGrants(IMPORTS, List.of(), List.of());

        expectFailure(
                "imported-acl-locks-out-workers",
                "grants",
                () -> assertThat(grants).as("grants").isNotEmpty());
    }

    @Test
    void liftsNoHostRestrictionOfTheWorkersPrincipal() {
        ImportedAcl restricted = new ImportedAcl("north", createAcl(COPIES, "User:worker", "127.0.0.1"));

        assertThat(createGrants("User:worker").findGrants(List.of(restricted), List.of(), List.of()))
                .isEmpty();
    }

    @Test
    void keepsGrantsThatTheOperatorMayRelyOn() {
        WorkerGrants grants = createGrants("User:worker");
        List<ImportedAcl> stored = grants.findGrants(IMPORTS, List.of(), List.of());
        List<AclBinding> documentedAcls = WorkerGrants.REQUIRED_RESOURCES.stream()
                .map(resource -> createAcl(resource, "User:worker", "*"))
                .toList();

        assertThat(stored).hasSize(6);
        assertThat(grants.findGrants(IMPORTS, stored, documentedAcls)).hasSameElementsAs(stored);
        assertThat(grants.findGrants(List.of(), stored, documentedAcls)).hasSameElementsAs(stored);
        assertThat(grants.findGrants(List.of(), stored, List.of(createAcl(COPIES, "User:other", "*"))))
                .hasSameElementsAs(stored);
        assertThat(grants.findGrants(List.of(), stored, List.of())).isEmpty();
    }

    private static WorkerGrants createGrants(String principal) {
        return new WorkerGrants("east", () -> Optional.of(principal));
    }

    private static AclBinding createAcl(ResourcePattern pattern, String principal, String host) {
        return new AclBinding(
                pattern, new AccessControlEntry(principal, host, AclOperation.READ, AclPermissionType.ALLOW));
    }
}
