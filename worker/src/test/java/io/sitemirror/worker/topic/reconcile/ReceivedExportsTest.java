package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.sitemirror.worker.proto.ExportUpdate;
import io.sitemirror.worker.testing.DecoderFuzzer;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCodec;
import io.sitemirror.worker.topic.export.ExportReceiver;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Checks the configs and ACLs that a target derives from the exports of an origin. */
class ReceivedExportsTest {
    private static final OriginTopic ORDERS = new OriginTopic(
            "north", "orders", new Uuid(1, 2), 12, Map.of("max.message.bytes", "2147483647", "segment.bytes", "14"));
    private static final AclBinding ACL =
            TestTopics.createAcl(ResourceType.TOPIC, "*", "app", AclPermissionType.ALLOW, AclOperation.ALL);

    @Test
    void mutatedExportsYieldOnlyValidConfigsAndReadAcls() {
        ExportUpdate.Builder update = ExportUpdate.newBuilder()
                .addAddedAcls(TopicCodec.encodeAcl(ACL))
                .setComplete(true);
        update.addChangedTopicsBuilder()
                .putAllConfigs(ORDERS.configs())
                .putConfigs("min.insync.replicas", "1")
                .addTopics(TopicCodec.encodeTopic(ORDERS));

        DecoderFuzzer.fuzzDecoder(
                update.build().toByteArray(),
                input -> new ExportReceiver("north", ReceivedExportsTest::assertValidExports)
                        .onMessage(Unpooled.wrappedBuffer(input)));
    }

    @Test
    void wildcardAclCoversOnlyTheCopiesOfItsOrigin() {
        assertThat(AclMapping.mapToTarget("north", ACL))
                .extracting(AclBinding::pattern)
                .containsOnly(new ResourcePattern(ResourceType.TOPIC, "north.", PatternType.PREFIXED));
    }

    private static void assertValidExports(SiteExports exports) {
        for (OriginTopic topic : exports.topics().values()) {
            Map<String, String> configs = CopyConfigs.computeExpected(CopyInputs.forNewCopy(topic, Map.of()));
            assertThat(configs).doesNotContainKey("min.insync.replicas");
            assertThat(Integer.parseInt(configs.get("max.message.bytes"))).isPositive();
            assertThat(Integer.parseInt(configs.get("segment.bytes"))).isGreaterThanOrEqualTo(1 << 20);
        }
        assertThat(exports.acls().stream()
                        .flatMap(acl -> AclMapping.mapToTarget("north", acl).stream())
                        .map(acl -> acl.entry().operation()))
                .isSubsetOf(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
    }
}
