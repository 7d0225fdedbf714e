package io.sitemirror.worker.topic.reconcile;

import static io.sitemirror.worker.testing.TestTopics.createAcl;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.kafka.common.acl.AclBinding;
import org.junit.jupiter.api.Test;

class DeletedTopicAclsTest {
    private static final AclBinding DENIAL = createAcl(TOPIC, "deleted", "analyst", DENY, READ);
    private static final AclBinding GRANT = createAcl(TOPIC, "deleted", "clerk", ALLOW, READ);
    private static final AclBinding OTHER_DENIAL = createAcl(TOPIC, "existing", "analyst", DENY, READ);
    private static final AclBinding OTHER_GRANT = createAcl(TOPIC, "existing", "clerk", ALLOW, READ);

    @Test
    void aclsOfADeletedTopicAreExportedAsLongAsTheTopic() {
        DeletedTopicAcls acls = new DeletedTopicAcls();
        acls.addRetainedAcls(Set.of(DENIAL, GRANT, OTHER_DENIAL, OTHER_GRANT), List::of);
        for (int cycleIndex = 0; cycleIndex < 2; cycleIndex++) {
            assertThat(acls.addRetainedAcls(Set.of(), () -> List.of("deleted"))).isEqualTo(Set.of(DENIAL, GRANT));
        }
        assertThat(acls.addRetainedAcls(Set.of(), List::of)).isEmpty();
    }
}
