package io.sitemirror.worker.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Creates topics on real brokers. */
public final class TestTopics {
    private TestTopics() {}

    /** Creates a topic with one replica and returns its first partition. */
    public static TopicIdPartition createTopic(Admin admin, String name, int partitionCount) {
        return createTopic(admin, new NewTopic(name, partitionCount, (short) 1));
    }

    /** Creates {@code topic} and returns its first partition, which the brokers' metadata may not contain yet. */
    public static TopicIdPartition createTopic(Admin admin, NewTopic topic) {
        Uuid topicId = TopicAdmin.getResult(admin.createTopics(List.of(topic)).topicId(topic.name()));
        return new TopicIdPartition(topicId, 0, topic.name());
    }

    /** Creates a topic with one replica and waits until a broker lists it. */
    public static void createTopicAndWait(Admin admin, String name, int partitionCount) {
        createTopic(admin, name, partitionCount);
        Waits.waitUntil(() -> assertThat(admin.listTopics().names().get()).contains(name));
    }

    public static AclBinding createAcl(
            ResourceType type, String name, String user, AclPermissionType permission, AclOperation operation) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + user, "*", operation, permission));
    }
}
