package io.sitemirror.testbed.gateway;

import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.InjectsFaults;
import io.sitemirror.worker.config.HostPort;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberDescription;
import org.junit.jupiter.api.Test;

/** Running stock clients move between sites. {@link GatewayFaultsIT} has the faults that need a site's restart. */
@InjectsFaults
class GatewayIT {
    private static final int BACKLOG_RECORD_COUNT = 3_000;

    @Test
    void switchToTheActiveSiteDisturbsNoClient(Testbed testbed) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "gateway-acknowledged");
                Admin admin = fixture.createAdmin(NORTH)) {
            fixture.startGroups(false);
            fixture.awaitRejoin(NORTH);
            String groupId = fixture.getGroup(RunningGroup.Kind.CLASSIC).toString();
            List<String> memberIds = listMemberIds(admin, groupId);
            HostPort address = HostPort.parse(fixture.getConsumerAddress().split(",", -1)[0]);

            try (Socket idleClient = new Socket(address.host(), address.port())) {
                fixture.switchRoute(NORTH);
                fixture.awaitValues(fixture.writeDirectly(NORTH, 6));

                idleClient.setSoTimeout(100);
                assertThatThrownBy(idleClient.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
            }
            assertThat(listMemberIds(admin, groupId)).containsExactlyInAnyOrderElementsOf(memberIds);
        }
    }

    @Test
    void gatewayIsNotReadyWhileItsSiteHasNoWorker(Testbed testbed) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "gateway-readiness")) {
            await().atMost(GatewayFixture.TIMEOUT).until(() -> fixture.getUnreadyReason() == null);
            testbed.killWorker(NORTH, 0);
            testbed.killWorker(NORTH, 1);
            try {
                await().atMost(GatewayFixture.TIMEOUT)
                        .untilAsserted(
                                () -> assertThat(fixture.getUnreadyReason()).contains("No worker"));
            } finally {
                testbed.startWorkers(NORTH);
            }
            await().atMost(GatewayFixture.TIMEOUT).until(() -> fixture.getUnreadyReason() == null);
        }
    }

    @Test
    void clientsSkipNothingThroughACutAndARecreatedTopic(Testbed testbed) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "gateway-moves")) {
            fixture.startClients();
            fixture.writeTransactions(NORTH, 6);
            fixture.writeTransactions(HARBOR, 6);
            fixture.awaitDelivery();

            testbed.cutSite(NORTH);
            fixture.writeDirectly(NORTH, BACKLOG_RECORD_COUNT);
            fixture.awaitDelivery();
            fixture.switchRoute(HARBOR);
            fixture.awaitValues(fixture.writeDirectly(HARBOR, 10));
            testbed.healSite(NORTH);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
            fixture.printResults("cut");
            // Its position is in memory, so it waits for the copy. The checkpoints of the others could not cross the
            // cut.
            // Only a write through the gateway that was in flight at the switch is stored twice.
            assertThat(fixture.getGroup(RunningGroup.Kind.ASSIGN).listRepeatedValues())
                    .allMatch(value -> value.startsWith("gateway"));

            try (Admin admin = fixture.createAdmin(NORTH)) {
                admin.deleteTopics(List.of("gateway-moves")).all().get();
            }
            fixture.createTopic(NORTH, 3);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
            fixture.switchRoute(NORTH);
            fixture.writeDirectly(NORTH, 30);
            fixture.awaitDelivery();
            fixture.printResults("recreated");
        }
    }

    private static List<String> listMemberIds(Admin admin, String groupId) throws Exception {
        return admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId).members().stream()
                .map(MemberDescription::consumerId)
                .toList();
    }
}
