package io.sitemirror.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class EndOffsetQueryTest {
    private static final long POSITION = 300;
    private static final ListOffsetsPartitionResponse FOLLOWER = createError(Errors.NOT_LEADER_OR_FOLLOWER);
    private static final ListOffsetsPartitionResponse TIMEOUT = null;

    private final EndOffsetQuery query = new EndOffsetQuery();

    @Test
    void returnsTheLeadersEndOffsetBelowThePosition() {
        assertThat(runAttempt(FOLLOWER, createResponse(0, 299), FOLLOWER)).hasValue(299);
    }

    @Test
    void ignoresADeposedLeader() {
        assertThat(runAttempt(createResponse(5, 310), FOLLOWER, createResponse(4, 255)))
                .hasValue(310);
    }

    @Test
    void repeatsTheRequestsIfOnlyADeposedLeaderMayHaveAnswered() {
        assertThat(runAttempt(createResponse(4, 255), createError(Errors.OFFSET_NOT_AVAILABLE), FOLLOWER))
                .isEmpty();
        assertThat(runAttempt(FOLLOWER, createResponse(5, 290), FOLLOWER)).hasValue(290);
    }

    @Test
    void keepsTheFirstEndOffsetIfTheLogGrowsDuringAFollowersFailure() {
        assertThat(runAttempt(createResponse(4, 255), TIMEOUT, FOLLOWER)).isEmpty();
        assertThat(runAttempt(createResponse(4, 400), FOLLOWER)).hasValue(255);
    }

    @Test
    void acceptsASufficientEndOffsetDuringAFollowersFailure() {
        assertThat(runAttempt(createResponse(4, POSITION), TIMEOUT, FOLLOWER)).hasValue(POSITION);
    }

    @Test
    void hasNoResultWithoutALeader() {
        assertThat(runAttempt()).isEmpty();
        assertThat(runAttempt(FOLLOWER, FOLLOWER)).isEmpty();
    }

    private static ListOffsetsPartitionResponse createResponse(int leaderEpoch, long endOffset) {
        return new ListOffsetsPartitionResponse().setLeaderEpoch(leaderEpoch).setOffset(endOffset);
    }

    private static ListOffsetsPartitionResponse createError(Errors error) {
        return new ListOffsetsPartitionResponse().setErrorCode(error.code());
    }

    private OptionalLong runAttempt(ListOffsetsPartitionResponse... responses) {
        query.startAttempt(responses.length);
        for (ListOffsetsPartitionResponse response : responses) {
            assertThat(query.isAttemptComplete()).isFalse();
            query.addResponse(response);
        }
        assertThat(query.isAttemptComplete()).isTrue();
        return query.getEndOffset(POSITION);
    }
}
