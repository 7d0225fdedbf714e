package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.proto.EndOffsetRequest;
import io.sitemirror.worker.proto.EndOffsetResponse;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import org.apache.kafka.common.TopicIdPartition;

/** Answers the {@link EndOffsetRequest}s of one connection, one at a time. */
final class EndOffsetResponder implements ConnectionHandler {
    private final SourceContext context;
    private final Connection connection;
    private boolean lookupPending;

    EndOffsetResponder(SourceContext context, Connection connection) {
        this.context = context;
        this.connection = connection;
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        List<TopicIdPartition> partitions = EndOffsetRequest.parseFrom(message.nioBuffer()).getTopicsList().stream()
                .flatMap(topic -> topic.getPartitionsList().stream()
                        .map(index ->
                                new TopicIdPartition(TopicIds.fromProto(topic.getTopicId()), index, topic.getName())))
                .limit(SourceSession.MAX_STREAMS + 1L)
                .toList();
        if (lookupPending || partitions.size() > SourceSession.MAX_STREAMS) {
            throw new ProtocolException(
                    "Expected one request at a time, with at most " + SourceSession.MAX_STREAMS + " partitions");
        }
        lookupPending = true;
        EndOffsetLookup.start(context, connection.getPeerSite(), partitions, endOffsets -> {
            lookupPending = false;
            connection.send(
                    EndOffsetResponse.newBuilder().addAllEndOffsets(endOffsets).build());
        });
    }

    @Override
    public void onClose(Throwable cause) {}
}
