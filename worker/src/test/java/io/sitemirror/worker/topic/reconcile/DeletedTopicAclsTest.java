package io.sitemirror.worker.topic.reconcile;

import static io.sitemirror.worker.testing.TestTopics.createAcl;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.AclPolicy;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.acl.AclBinding;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeletedTopicAclsTest {
    private static final AclBinding DENIAL = createAcl(TOPIC, "deleted", "analyst", DENY, READ);
    private static final AclBinding GRANT = createAcl(TOPIC, "deleted", "clerk", ALLOW, READ);
    private static final AclBinding OTHER_DENIAL = createAcl(TOPIC, "existing", "analyst", DENY, READ);
    private static final AclBinding OTHER_GRANT = createAcl(TOPIC, "existing", "clerk", ALLOW, READ);

    @ParameterizedTest
    @EnumSource(names = {"DENY_BY_DEFAULT", "ALLOW_BY_DEFAULT"})
    void restrictionOfADeletedTopicIsExportedAsLongAsTheTopic(AclPolicy policy) {
        DeletedTopicAcls acls = new DeletedTopicAcls();
        acls.addRetainedAcls(Set.of(DENIAL, GRANT, OTHER_DENIAL, OTHER_GRANT), policy, List::of);
        for (int cycleIndex = 0; cycleIndex < 2; cycleIndex++) {
            assertThat(acls.addRetainedAcls(Set.of(), policy, () -> List.of("deleted")))
                    .isEqualTo(policy == AclPolicy.ALLOW_BY_DEFAULT ? Set.of(DENIAL, GRANT) : Set.of(DENIAL));
        }
        assertThat(acls.addRetainedAcls(Set.of(), policy, List::of)).isEmpty();
    }
}
