package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.coordination.ShardAssignor.Member;
import io.sitemirror.worker.proto.IndexList;
import io.sitemirror.worker.proto.ShardAssignment;
import io.sitemirror.worker.proto.WorkerMetadata;
import io.sitemirror.worker.testing.DecoderFuzzer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AssignmentCodecTest {
    private final SiteAssignment assignment = ShardAssignorTest.createAssignment(3);

    @Test
    void mutatedAssignmentIsRefusedOrSurvivesARoundTrip() {
        DecoderFuzzer.fuzzDecoder(AssignmentCodec.encodeAssignment(assignment).toByteArray(), input -> {
            SiteAssignment decoded = AssignmentCodec.decodeAssignment("north", ShardAssignment.parseFrom(input));
            assertThat(AssignmentCodec.decodeAssignment("north", AssignmentCodec.encodeAssignment(decoded)))
                    .isEqualTo(decoded);
        });
    }

    @Test
    void mutatedMemberMetadataIsRefusedOrYieldsACompleteAssignment() {
        Member member = Member.of(assignment.leader(), Set.of("east"), assignment);
        DecoderFuzzer.fuzzDecoder(AssignmentCodec.encodeMember(member, 1), input -> {
            Member decoded = AssignmentCodec.decodeMember(ByteBuffer.wrap(input));
            assertThat(ShardAssignor.assignShards("north", 2, new SiteIdentity("cluster", 8, 4), List.of(decoded))
                            .sourceOwners())
                    .hasSize(8);
        });
    }

    @Test
    void assignmentsOfOneHundredWorkersFitInOneGroupRecord() {
        int size = AssignmentCodec.encodeAssignment(ShardAssignorTest.createAssignment(100))
                .getSerializedSize();
        int hostNameAllowance = 100 * 60;

        assertThat(100 * (size + hostNameAllowance)).isLessThan(1_000_000);
    }

    @Test
    void ignoresTheLeadershipClaimOfAStartingWorkerOfThePreviousRelease() throws IOException {
        Member member = Member.of(assignment.leader(), Set.of("east"), null);

        byte[] bytes = WorkerMetadata.parseFrom(AssignmentCodec.encodeMember(member, 1)).toBuilder()
                .setAssignmentGeneration(Integer.MAX_VALUE)
                .putOwnedShards(
                        ShardPools.LEADER, IndexList.newBuilder().addIndexes(0).build())
                .build()
                .toByteArray();

        assertThat(AssignmentCodec.decodeMember(ByteBuffer.wrap(bytes))).isEqualTo(member);
    }
}
