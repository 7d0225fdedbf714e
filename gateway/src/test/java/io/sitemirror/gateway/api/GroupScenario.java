package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.testing.SimulatedLog;
import io.sitemirror.worker.history.HistoryCodec;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;

/** One connection of the group {@code billing} to a site whose copy has the origin offsets 100 to 109. */
abstract class GroupScenario {
    final SimulatedSite site = new SimulatedSite();
    ClientSession session = site.openSession(ListenerRole.CONSUMERS, SimulatedSite.BROKER_ID);

    @BeforeEach
    void appendRecords() {
        site.copy.appendCopies(0, 100, 10);
        site.origin.appendRecords(10);
    }

    void reconnect() {
        session = site.openSession(ListenerRole.CONSUMERS, SimulatedSite.BROKER_ID);
    }

    /** Makes the copy's end the translation of a checkpoint beyond it. */
    void clampCheckpoint(int incarnation, int leaderEpoch, long offset) {
        site.storeCopyOffset(10);
        site.startEditor = start -> start.setUnclamped(HistoryCodec.encodePosition(
                new OriginPosition(SimulatedLog.getTopicId(incarnation), leaderEpoch, offset)));
    }

    /** Commits in the copy as an {@code assign()} consumer. */
    Errors commitPosition(long position) throws Exception {
        return sendCommit(SampleRequests.createCommit(COPY_PARTITION, position));
    }

    Errors commitAsMember(int partition, long position) throws Exception {
        return sendCommit(SampleRequests.createCommit(partition, position)
                .setMemberId("member")
                .setGenerationIdOrMemberEpoch(4));
    }

    Errors sendCommit(OffsetCommitRequestData request) throws Exception {
        OffsetCommitResponseData response = callSession(session, request, 2);
        return Errors.forCode(response.topics().get(0).partitions().get(0).errorCode());
    }

    OffsetFetchResponsePartition fetchCommit(int partition) throws Exception {
        OffsetFetchResponseData response = callSession(session, SampleRequests.createOffsetFetch(partition), 1);
        return response.topics().get(0).partitions().get(0);
    }

    long fetchPosition() throws Exception {
        return fetchCommit(COPY_PARTITION).committedOffset();
    }

    long listOffset(int partition, long timestamp) throws Exception {
        ListOffsetsRequestData request = SampleRequests.createListOffsets(partition);
        request.topics().get(0).partitions().get(0).setTimestamp(timestamp);
        ListOffsetsResponseData response = callSession(session, request, 7);
        return response.topics().get(0).partitions().get(0).offset();
    }
}
