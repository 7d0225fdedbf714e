package io.sitemirror.worker.topic.export;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.AclRule;
import io.sitemirror.worker.proto.ExportUpdate;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCodec;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.jspecify.annotations.Nullable;

/** The accepting end of the TOPICS service, which sends the local site's exports and then their changes. */
public final class ExportPublisher {
    /** Keeps a message below the transport's limit even if each ACL has three strings of Kafka's maximum length. */
    private static final int MAX_ACLS_PER_MESSAGE = 40;

    private static final int MAX_TOPICS_PER_MESSAGE = 1_000;

    private final Set<Subscriber> subscribers = new CopyOnWriteArraySet<>();
    private @Nullable Function<String, SiteExports> exportsByTarget;

    public ExportPublisher(Transport transport, Executor executor) {
        this(transport, Service.TOPICS, executor);
    }

    ExportPublisher(Transport transport, Service service, Executor executor) {
        transport.listen(service, executor, Subscriber::new);
    }

    /** Sends each subscriber the result of {@code newExportsByTarget} for its site. Null disconnects those that have a list, which is no longer current. */
    public void publishExports(@Nullable Function<String, SiteExports> newExportsByTarget) {
        exportsByTarget = newExportsByTarget;
        List.copyOf(subscribers).forEach(Subscriber::onWritable);
    }

    /** Returns the sites whose leader is connected. Any thread may call this method. */
    public Set<String> getConnectedSites() {
        return subscribers.stream()
                .map(subscriber -> subscriber.connection.getPeerSite())
                .collect(Collectors.toSet());
    }

    private static ExportUpdate.Builder encodeTopics(List<OriginTopic> topics) {
        ExportUpdate.Builder update = ExportUpdate.newBuilder();
        topics.stream()
                .collect(Collectors.groupingBy(OriginTopic::configs))
                .forEach((configs, group) -> update.addChangedTopicsBuilder()
                        .putAllConfigs(configs)
                        .addAllTopics(
                                group.stream().map(TopicCodec::encodeTopic).toList()));
        return update;
    }

    private static List<AclRule> encodeDifference(Set<AclBinding> acls, Set<AclBinding> excludedAcls) {
        return acls.stream()
                .filter(acl -> !excludedAcls.contains(acl))
                .map(TopicCodec::encodeAcl)
                .toList();
    }

    private final class Subscriber implements ConnectionHandler {
        private final Connection connection;
        private @Nullable SiteExports sentExports;

        Subscriber(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onOpen() {
            subscribers.add(this);
            onWritable();
        }

        @Override
        public void onWritable() {
            SiteExports next = exportsByTarget == null ? null : exportsByTarget.apply(connection.getPeerSite());
            if (next == null && sentExports != null) {
                subscribers.remove(this);
                connection.close();
            }
            if (next == null || next.equals(sentExports) || !connection.isWritable()) {
                return;
            }
            SiteExports previous = sentExports == null ? SiteExports.EMPTY : sentExports;
            sentExports = next;
            sendInChunks(
                    previous.topics().keySet().stream()
                            .filter(name -> !next.topics().containsKey(name))
                            .toList(),
                    MAX_TOPICS_PER_MESSAGE,
                    names -> ExportUpdate.newBuilder().addAllRemovedTopics(names));
            sendInChunks(
                    next.topics().values().stream()
                            .filter(topic -> !topic.equals(previous.topics().get(topic.name())))
                            .toList(),
                    MAX_TOPICS_PER_MESSAGE,
                    ExportPublisher::encodeTopics);
            sendInChunks(
                    encodeDifference(previous.acls(), next.acls()),
                    MAX_ACLS_PER_MESSAGE,
                    acls -> ExportUpdate.newBuilder().addAllRemovedAcls(acls));
            sendInChunks(
                    encodeDifference(next.acls(), previous.acls()),
                    MAX_ACLS_PER_MESSAGE,
                    acls -> ExportUpdate.newBuilder().addAllAddedAcls(acls));
            Stream.concat(previous.recordSizes().keySet().stream(), next.recordSizes().keySet().stream())
                    .distinct()
                    .filter(name -> !next.getRecordSizes(name).equals(previous.getRecordSizes(name)))
                    .forEach(name -> connection.send(ExportUpdate.newBuilder()
                            .addRecordSizes(ExportUpdate.RecordSizes.newBuilder()
                                    .setName(name)
                                    .addAllSizes(next.getRecordSizes(name)))
                            .build()));
            connection.send(ExportUpdate.newBuilder()
                    .setComplete(true)
                    .setAclsUnfiltered(next.aclsUnfiltered())
                    .setAclsListed(next.aclsListed())
                    .setAclPolicy(
                            ExportUpdate.AclPolicy.valueOf(next.aclPolicy().name()))
                    .setCatalogId(next.catalogId())
                    .setAclsUnreadable(next.aclsUnreadable())
                    .addAllUnpurgedTopics(next.unpurgedTopics())
                    .addAllDenialVersions(next.denialVersions())
                    .addAllUnexportedTopics(next.unexportedTopics().stream()
                            .limit(MAX_TOPICS_PER_MESSAGE)
                            .map(TopicCodec::encodeTopic)
                            .toList())
                    .build());
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            throw new ProtocolException("Site " + connection.getPeerSite() + " sent a message to the TOPICS service");
        }

        @Override
        public void onClose(Throwable cause) {
            subscribers.remove(this);
        }

        private <T> void sendInChunks(
                List<T> items, int chunkSize, Function<List<T>, ExportUpdate.Builder> encodeChunk) {
            for (int start = 0; start < items.size(); start += chunkSize) {
                connection.send(encodeChunk
                        .apply(items.subList(start, Math.min(items.size(), start + chunkSize)))
                        .build());
            }
        }
    }
}
