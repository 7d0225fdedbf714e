package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.LocalAcls;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** The ACLs and protocols with which gateways refuse a site, and workers a prepared topic. */
class RouteAccessTest {
    private static final AclBinding BILLING = allowRead("orders", "billing", "*");
    private static final AclBinding BILLING_ON_COPY = allowRead("east.orders", "billing", "*");

    @Test
    void topicWithTheOriginsReadersIsPrepared() {
        assertThat(findRefusal(
                        "",
                        AclPolicy.DENY_BY_DEFAULT,
                        Set.of(BILLING, allowRead("*", "workers", "*")),
                        Set.of(BILLING, BILLING_ON_COPY)))
                .isEmpty();
    }

    @Test
    void additionalReaderWithholdsTheTopic() {
        assertThat(findRefusal(
                        "",
                        AclPolicy.DENY_BY_DEFAULT,
                        Set.of(BILLING, allowRead("*", "audit", "*")),
                        Set.of(BILLING, BILLING_ON_COPY)))
                .contains("User:audit may read it here, but not at north");
        assertThat(findRefusal("", AclPolicy.NO_AUTHORIZER, Set.of(), Set.of(BILLING, BILLING_ON_COPY)))
                .contains("User:* may read it here");
        assertThat(findRefusal("", AclPolicy.UNKNOWN, Set.of(), Set.of(BILLING)))
                .contains("unknown");
        assertThat(findRefusal(
                        "acl-exempt-topics: [orders]",
                        AclPolicy.NO_AUTHORIZER,
                        Set.of(),
                        Set.of(BILLING, BILLING_ON_COPY)))
                .isEmpty();
    }

    @Test
    void exemptionAdmitsNoTopicThatWouldLockOutARunningConsumer() {
        assertThat(findRefusal("acl-exempt-topics: [orders]", AclPolicy.NO_AUTHORIZER, Set.of(), Set.of(BILLING)))
                .contains("User:billing may not read its copy east.orders at north");
    }

    @Test
    void topicThatWouldLockOutARunningConsumerIsWithheld() {
        assertThat(findRefusal("", AclPolicy.DENY_BY_DEFAULT, Set.of(), Set.of(BILLING, BILLING_ON_COPY)))
                .contains("User:billing may read it at north, but not here");
        assertThat(findRefusal("", AclPolicy.DENY_BY_DEFAULT, Set.of(BILLING), Set.of(BILLING)))
                .contains("User:billing may not read its copy east.orders at north");
        assertThat(findRefusal("sync-acls: true", AclPolicy.DENY_BY_DEFAULT, Set.of(BILLING), Set.of(BILLING)))
                .isEmpty();
    }

    @Test
    void onlyAHostInAnAclThatClientsDependOnRefusesASite() {
        assertThat(RouteSecurity.findHostRule(
                        List.of(BILLING, allowRead("__consumer_offsets", "workers", "10.0.0.1")), "east"))
                .isEmpty();
        assertThat(RouteSecurity.findHostRule(List.of(BILLING, allowRead("*", "audit", "10.0.0.1")), "east")
                        .orElseThrow()
                        .cause())
                .contains("User:audit only from the host 10.0.0.1");
    }

    @Test
    void clientCertificatesAndMixedProtocolsRefuseASite() {
        Map<String, String> certificate = Map.of("security.protocol", "ssl", "ssl.keystore.location", "site.p12");
        Map<String, String> sasl = Map.of("security.protocol", "SASL_SSL");

        assertThat(RouteSecurity.checkProperties(Map.of("north", certificate, "east", Map.of())))
                .singleElement()
                .returns("north", Problem::subject);
        assertThat(RouteSecurity.checkProperties(Map.of("north", sasl, "east", Map.of())))
                .singleElement()
                .returns("east", Problem::subject);
        assertThat(RouteSecurity.checkProperties(
                        Map.of("north", sasl, "east", Map.of("security.protocol", "SASL_PLAINTEXT"))))
                .isEmpty();
    }

    /** Returns the cause for which East does not prepare North's {@code orders}, or an empty text. */
    private static String findRefusal(
            String replication, AclPolicy localPolicy, Set<AclBinding> localAcls, Set<AclBinding> originAcls) {
        SiteExports exports = new SiteExports(
                Map.of(),
                originAcls,
                true,
                true,
                Map.of(),
                "",
                false,
                Set.of(),
                List.of(),
                List.of(),
                AclPolicy.DENY_BY_DEFAULT);
        return new PreparationAccess(
                        "east",
                        TestConfigs.createThreeSites("replication: {" + replication + "}"),
                        new LocalAcls(localPolicy, localAcls, "User:workers"),
                        Map.of("north", exports))
                .findRefusal(new OriginTopic("north", "orders", Uuid.ONE_UUID, 1, Map.of()), List.of("north", "east"))
                .map(Problem::cause)
                .orElse("");
    }

    private static AclBinding allowRead(String topic, String user, String host) {
        return new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
                new AccessControlEntry("User:" + user, host, AclOperation.READ, AclPermissionType.ALLOW));
    }
}
