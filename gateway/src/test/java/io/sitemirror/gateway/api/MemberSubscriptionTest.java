package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberSubscriptionTest extends GroupScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deniedOriginIsLeftOutUntilItAppears(boolean reconnects) throws Exception {
        site.consumerGroupError = Errors.NONE;
        site.deniedTopics.add("harbor.orders");
        assertThat(sendHeartbeat(List.of("orders"))).containsExactly("north.orders", "orders");
        assertThat(sendHeartbeat(null)).isNull();

        site.deniedTopics.clear();
        site.hasThirdOrigin = true;
        site.refreshMetadata();
        if (reconnects) {
            reconnect();
        }
        assertThat(sendHeartbeat(null)).containsExactly("north.orders", "orders", "harbor.orders");
        assertThat(sendHeartbeat(null)).isNull();
    }

    /** Returns the topics that the coordinator receives. */
    private List<String> sendHeartbeat(List<String> topics) throws Exception {
        callSession(
                session,
                new ConsumerGroupHeartbeatRequestData()
                        .setMemberId("member")
                        .setMemberEpoch(4)
                        .setSubscribedTopicNames(topics),
                1);
        return ((ConsumerGroupHeartbeatRequestData) site.requests.get(site.requests.size() - 1)).subscribedTopicNames();
    }
}
