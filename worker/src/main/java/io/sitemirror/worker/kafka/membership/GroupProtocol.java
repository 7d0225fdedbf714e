package io.sitemirror.worker.kafka.membership;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;

/**
 * The requests of one static member of a classic group. Each request gets exactly one callback; nothing is retried.
 *
 * <p>{@code onFailure} receives the exception of the response's error code, or of the failed connection.
 */
public interface GroupProtocol {
    /** The member ID of a first join, which replaces any member with the same instance ID. */
    String NO_MEMBER_ID = "";

    /**
     * The end of the join phase.
     *
     * @param memberMetadata by member ID; empty unless this member must compute the assignment
     */
    record JoinResult(String memberId, int generation, Map<String, ByteBuffer> memberMetadata) {}

    void joinGroup(
            String memberId, byte[] metadata, Consumer<JoinResult> onSuccess, Consumer<KafkaException> onFailure);

    /** Fetches this member's assignment. The member that computed {@code assignments}, by member ID, stores them. */
    void syncGroup(
            String memberId,
            int generation,
            Map<String, byte[]> assignments,
            Consumer<byte[]> onSuccess,
            Consumer<KafkaException> onFailure);

    void sendHeartbeat(String memberId, int generation, Runnable onSuccess, Consumer<KafkaException> onFailure);

    /** Lists the instance IDs of the group's static members. */
    void listMembers(Consumer<List<String>> onSuccess, Consumer<KafkaException> onFailure);

    /** Removes the member with {@code instanceId}, which starts a rebalance. Succeeds also if there is none. */
    void removeMember(String instanceId, String reason, Runnable onSuccess, Consumer<KafkaException> onFailure);
}
