package io.sitemirror.worker.topic.admin;

import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.topic.AclPolicy;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.junit.jupiter.api.Test;

class AclPolicyProbeIT {
    @Test
    void superuserNeedsTheOperatorsDeclaration() throws Exception {
        try (EmbeddedKafka kafka = new EmbeddedKafka(
                        1,
                        Map.of(
                                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                                "super.users", "User:ANONYMOUS",
                                "allow.everyone.if.no.acl.found", "false"));
                Admin admin = kafka.createAdmin()) {
            BrokerSettings settings = BrokerSettings.readSettings(admin);
            assertThat(AclPolicyProbe.findPolicy(admin, settings, Set.of(), null, true))
                    .isEqualTo(AclPolicy.UNDISCLOSED);

            Set<AclBinding> acls = Set.copyOf(
                    getResult(admin.describeAcls(AclBindingFilter.ANY).values()));
            assertThat(acls).containsExactly(AclPolicyProbe.DENIAL);
            assertThat(AclPolicyProbe.findPolicy(admin, settings, acls, null, false))
                    .isEqualTo(AclPolicy.UNDISCLOSED);
            assertThat(AclPolicyProbe.findPolicy(admin, settings, acls, false, true))
                    .isEqualTo(AclPolicy.DENY_BY_DEFAULT);
            assertThat(AclPolicyProbe.findPolicy(admin, settings, acls, true, true))
                    .isEqualTo(AclPolicy.ALLOW_BY_DEFAULT);
        }
    }
}
