package io.sitemirror.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.testing.Documents;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.test.JaasUtils;

/** Grants the workers the rows of a document's ACL table. */
final class DocumentedAcls {
    private DocumentedAcls() {}

    static void grantAcls(Admin admin, String document, String localTopic, String otherSite) throws Exception {
        grantRows(
                admin,
                Documents.findAll(Documents.read(Path.of("docs", document)), "(?m)^ *\\| (\\w+ \\| `.*)").stream()
                        .map(row -> row.replace("TOPIC", localTopic).replaceAll("SITE|ORIGIN", otherSite))
                        .toList());
    }

    static void grantRows(Admin admin, List<String> rows) throws Exception {
        List<AclBinding> bindings =
                rows.stream().flatMap(DocumentedAcls::parseRow).toList();
        assertThat(bindings).isNotEmpty();
        admin.createAcls(bindings).all().get();
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(admin.describeAcls(AclBindingFilter.ANY)
                                .values()
                                .get())
                        .containsAll(bindings));
    }

    private static Stream<AclBinding> parseRow(String row) {
        String[] cells = row.replaceAll("(?<=[a-z])(?=[A-Z])", "_").split("`? \\| ?`?");
        ResourcePattern resource = new ResourcePattern(
                ResourceType.fromString(cells[0]), cells[1], PatternType.valueOf(cells[2].toUpperCase(Locale.ROOT)));
        return Stream.of(cells[3].split(", "))
                .map(operation -> new AccessControlEntry(
                        "User:" + JaasUtils.KAFKA_PLAIN_USER1,
                        "*",
                        AclOperation.fromString(operation),
                        AclPermissionType.ALLOW))
                .map(entry -> new AclBinding(resource, entry));
    }
}
