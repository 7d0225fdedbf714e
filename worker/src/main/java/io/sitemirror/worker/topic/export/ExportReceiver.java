package io.sitemirror.worker.topic.export;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.proto.AclRule;
import io.sitemirror.worker.proto.ExportUpdate;
import io.sitemirror.worker.proto.TopicState;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCodec;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.lang3.EnumUtils;
import org.apache.kafka.common.acl.AclBinding;

/** The connecting end of the TOPICS service, which reports each consistent state of one origin's exports. */
public final class ExportReceiver implements ConnectionHandler {
    private static final int MAX_TOPIC_COUNT = 100_000;
    private static final int MAX_ACL_BYTES = 32 << 20;
    private static final int MAX_RECORD_SIZE_COUNT = 1_000_000;

    private final Map<String, OriginTopic> topics = new HashMap<>();
    private final Set<AclBinding> acls = new HashSet<>();
    private final Map<String, List<Long>> recordSizes = new HashMap<>();
    private final String origin;
    private final Consumer<SiteExports> listener;
    private volatile boolean current;
    private int aclBytes;
    private int recordSizeCount;

    public ExportReceiver(String origin, Consumer<SiteExports> listener) {
        this.origin = origin;
        this.listener = listener;
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        ExportUpdate update = ExportUpdate.parseFrom(message.nioBuffer());
        update.getRemovedTopicsList().forEach(topics::remove);
        for (ExportUpdate.TopicGroup group : update.getChangedTopicsList()) {
            Map<String, String> configs = CopyConfigs.selectExported(group.getConfigsMap());
            for (TopicState topic : group.getTopicsList()) {
                topics.put(topic.getName(), TopicCodec.decodeTopic(origin, topic, configs));
            }
        }
        for (AclRule rule : update.getRemovedAclsList()) {
            AclBinding acl = TopicCodec.decodeAcl(rule);
            aclBytes -= acls.remove(acl) ? TopicCodec.encodeAcl(acl).getSerializedSize() : 0;
        }
        for (AclRule rule : update.getAddedAclsList()) {
            aclBytes += acls.add(TopicCodec.decodeAcl(rule)) ? rule.getSerializedSize() : 0;
        }
        if (topics.size() > MAX_TOPIC_COUNT || aclBytes > MAX_ACL_BYTES) {
            throw new ProtocolException("Site " + origin + " exports more than " + MAX_TOPIC_COUNT + " topics or "
                    + MAX_ACL_BYTES + " bytes of ACLs");
        }
        update.getRemovedTopicsList().forEach(name -> setRecordSizes(name, List.of()));
        update.getRecordSizesList().forEach(sizes -> setRecordSizes(sizes.getName(), sizes.getSizesList()));
        if (update.getComplete()) {
            List<OriginTopic> unexportedTopics = new ArrayList<>();
            for (TopicState topic : update.getUnexportedTopicsList()) {
                unexportedTopics.add(TopicCodec.decodeTopic(origin, topic, Map.of()));
            }
            current = true;
            listener.accept(new SiteExports(
                    new HashMap<>(topics),
                    new HashSet<>(acls),
                    update.getAclsListed(),
                    update.getAclsUnfiltered(),
                    new HashMap<>(recordSizes),
                    update.getCatalogId(),
                    update.getAclsUnreadable(),
                    Set.copyOf(update.getUnpurgedTopicsList()),
                    List.copyOf(update.getDenialVersionsList()),
                    unexportedTopics,
                    EnumUtils.getEnum(AclPolicy.class, update.getAclPolicy().name(), AclPolicy.UNKNOWN)));
        }
    }

    /** Returns whether the last reported state came on a connection that is still open. Thread-safe. */
    boolean isCurrent() {
        return current;
    }

    @Override
    public void onClose(Throwable cause) {
        current = false;
        topics.clear();
        acls.clear();
        aclBytes = 0;
        recordSizes.clear();
        recordSizeCount = 0;
    }

    private void setRecordSizes(String name, List<Long> sizes) {
        List<Long> previousSizes = recordSizes.remove(name);
        recordSizeCount -= previousSizes == null ? 0 : previousSizes.size();
        if (!sizes.isEmpty() && topics.containsKey(name) && recordSizeCount + sizes.size() <= MAX_RECORD_SIZE_COUNT) {
            recordSizes.put(name, sizes);
            recordSizeCount += sizes.size();
        }
    }
}
