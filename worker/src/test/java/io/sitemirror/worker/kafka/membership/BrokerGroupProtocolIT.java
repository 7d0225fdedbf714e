package io.sitemirror.worker.kafka.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.membership.GroupProtocol.JoinResult;
import io.sitemirror.worker.testing.EmbeddedKafka;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Checks the coordinator behaviour on which the group member and its simulation rely. */
class BrokerGroupProtocolIT {
    private final KafkaEventLoop eventLoop =
            new KafkaClients(EmbeddedKafka.getShared().getClientProperties()).startEventLoop("group-protocol");
    private final GroupProtocol protocol =
            new BrokerGroupProtocol(eventLoop, "group-" + Uuid.randomUuid(), "[::1]:7400");

    @AfterEach
    void stopEventLoop() {
        eventLoop.close();
    }

    @Test
    void replacedMemberGetsTheOldAssignmentUntilItRejoinsWithOtherMetadata() {
        JoinResult first = joinGroup(GroupProtocol.NO_MEMBER_ID, 1);
        assertThat(syncGroup(first, 1)).containsExactly(1);

        JoinResult replacement = joinGroup(GroupProtocol.NO_MEMBER_ID, 2);
        assertThat(syncGroup(replacement, 2)).containsExactly(1);
        assertThatThrownBy(() -> sendHeartbeat(first)).hasCauseInstanceOf(FencedInstanceIdException.class);

        assertThat(syncGroup(joinGroup(replacement.memberId(), 3), 3)).containsExactly(3);
        assertThatThrownBy(() -> sendHeartbeat(replacement)).hasCauseInstanceOf(IllegalGenerationException.class);
    }

    @Test
    void removalByInstanceIdIsIdempotent() {
        JoinResult member = joinGroup(GroupProtocol.NO_MEMBER_ID, 1);
        sendHeartbeat(member);
        assertThat(this.<List<String>>sendRequest(protocol::listMembers)).containsExactly("[::1]:7400");
        for (int attempt = 0; attempt < 2; attempt++) {
            sendRequest((onSuccess, onFailure) ->
                    protocol.removeMember("[::1]:7400", "test", () -> onSuccess.accept(true), onFailure));
        }

        assertThatThrownBy(() -> sendHeartbeat(member)).hasCauseInstanceOf(UnknownMemberIdException.class);
    }

    @Test
    void unknownGroupHasNoMembers() {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsMatching(e -> e.getCause() instanceof RetriableException)
                .until(() -> this.<List<String>>sendRequest(protocol::listMembers), List::isEmpty);
    }

    /** Retries while a new cluster creates and loads {@code __consumer_offsets}. */
    private JoinResult joinGroup(String memberId, int metadata) {
        return await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsMatching(e -> e.getCause() instanceof RetriableException)
                .until(
                        () -> this.<JoinResult>sendRequest((onSuccess, onFailure) ->
                                protocol.joinGroup(memberId, new byte[] {(byte) metadata}, onSuccess, onFailure)),
                        Objects::nonNull);
    }

    private byte[] syncGroup(JoinResult member, int assignment) {
        Map<String, byte[]> assignments = Map.of(member.memberId(), new byte[] {(byte) assignment});
        return sendRequest((onSuccess, onFailure) ->
                protocol.syncGroup(member.memberId(), member.generation(), assignments, onSuccess, onFailure));
    }

    private void sendHeartbeat(JoinResult member) {
        sendRequest((onSuccess, onFailure) -> protocol.sendHeartbeat(
                member.memberId(), member.generation(), () -> onSuccess.accept(true), onFailure));
    }

    private <T> T sendRequest(BiConsumer<Consumer<T>, Consumer<KafkaException>> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        eventLoop.execute(() -> request.accept(result::complete, result::completeExceptionally));
        return result.join();
    }
}
