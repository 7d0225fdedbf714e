package io.sitemirror.testbed.shaper;

import static io.sitemirror.testbed.shaper.ShaperFixture.FROM_EAST;
import static io.sitemirror.testbed.shaper.ShaperFixture.FROM_NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every timing assertion is a bound that a slow machine cannot violate. */
class ShaperTest {
    private static final LinkShape UNSHAPED = new LinkShape(0, 0, 0, 0);
    private static final int SILENCE_MILLIS = 150;

    private ShaperFixture fixture;
    private Shaper shaper;

    @BeforeEach
    void startShaper() throws IOException {
        fixture = new ShaperFixture(UNSHAPED);
        shaper = fixture.shaper;
    }

    @AfterEach
    void stopShaper() throws IOException {
        fixture.close();
    }

    @Test
    void delaysEachDirectionAndPropagatesHalfClose() throws IOException {
        setShape(UNSHAPED.withRoundTrip(Duration.ofMillis(90)));
        Socket client = fixture.connectClient(FROM_NORTH);
        Socket server = fixture.acceptConnection();
        for (List<Socket> direction : List.of(List.of(client, server), List.of(server, client))) {
            long startNanos = System.nanoTime();
            fixture.sendInBackground(direction.get(0), new byte[] {7});
            assertThat(direction.get(1).getInputStream().read()).isEqualTo(7);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(45));
            assertThat(direction.get(1).getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void flowsShareTheCapacityThatCrossTrafficLeaves() throws Exception {
        setShape(UNSHAPED.withRate(100_000_000).withCrossTraffic(60_000_000));
        long startNanos = System.nanoTime();
        transferAndVerify(List.of(FROM_NORTH, FROM_EAST), 1_500_000);
        // 3 MB with headers take 621 ms at 40 Mbit/s; either flow alone, or both at 100 Mbit/s, would take half of
        // that.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(500));
    }

    @Test
    void countsHeadersAndAcknowledgements() throws Exception {
        transferAndVerify(List.of(FROM_NORTH), 1_448_000);
        ByteCounts counts = waitForPayloadBytes(1_448_000);
        long headerBytes = counts.wireBytes() - counts.payloadBytes();
        assertThat(headerBytes).isBetween(70_000L, 83_500L);
        assertThat(shaper.getByteCounts(FROM_NORTH.reverse())).isEqualTo(new ByteCounts(0, headerBytes / 2));
        assertThat(shaper.getByteCounts(FROM_EAST)).isEqualTo(new ByteCounts(0, 0));
    }

    @Test
    void lossAddsRetransmissionsAndKeepsTheStreamIntact() throws Exception {
        setShape(UNSHAPED.withRoundTrip(Duration.ofMillis(4)).withLoss(0.2));
        transferAndVerify(List.of(FROM_NORTH), 14_480_000);
        // 10,000 frames of 1,518 bytes need 1 / (1 - 0.2) transmissions each.
        assertThat(waitForPayloadBytes(14_480_000).wireBytes()).isBetween(18_420_000L, 19_630_000L);
    }

    @Test
    void cutHoldsDataAndNewConnectionsUntilEveryCauseIsHealed() throws IOException {
        Socket client = fixture.connectClient(FROM_NORTH);
        Socket server = fixture.acceptConnection();
        shaper.addCuts(List.of(new Cut(Cut.ANY, "harbor", "outage"), new Cut("north", Cut.ANY, "outage")));
        client.getOutputStream().write(1);
        fixture.connectClient(FROM_NORTH).getOutputStream().write(2);
        Future<Socket> newConnection = fixture.submitTask(fixture::acceptConnection);

        shaper.removeCuts("harbor", "outage");
        shaper.removeCuts("north", "another cause");
        assertSilent(server);
        assertThat(newConnection).isNotDone();
        assertThat(shaper.getByteCounts(FROM_NORTH).wireBytes()).isZero();

        shaper.removeCuts("north", "outage");
        assertThat(server.getInputStream().read()).isEqualTo(1);
        assertThat(newConnection)
                .succeedsWithin(Duration.ofMinutes(1))
                .satisfies(socket -> assertThat(socket.getInputStream().read()).isEqualTo(2));
    }

    @Test
    void oneWayCutHidesACloseAndSparesTheOtherDirection() throws IOException {
        Socket client = fixture.connectClient(FROM_NORTH);
        Socket server = fixture.acceptConnection();
        shaper.addCuts(List.of(new Cut("north", "harbor", "outage")));
        server.getOutputStream().write(3);
        assertThat(client.getInputStream().read()).isEqualTo(3);

        client.close();
        assertSilent(server);
        shaper.removeCuts("north", "outage");
        assertThat(server.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void closesTheClientIfTheTargetRefusesTheConnection() throws IOException {
        fixture.listener.close();
        assertThat(fixture.connectClient(FROM_NORTH).getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void attributesBytesSentDuringAStallToTheWholeStall() throws IOException {
        OutputStream output = fixture.connectToDiscardingServer(FROM_NORTH);
        output.write(0);
        waitForPayloadBytes(1);
        shaper.getLink("harbor").callInEventLoop(() -> {
            for (int index = 0; index < 50; index++) {
                output.write(new byte[400]);
                Thread.sleep(10);
            }
            return null;
        });
        long wireBytes = waitForPayloadBytes(20_001).wireBytes();
        TrafficSeries series = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> shaper.getTrafficSeries(List.of(FROM_NORTH), 0),
                        value -> value.getTotalBytes() == wireBytes);
        assertThat(series.getPeakBytes(Duration.ofMillis(100))).isLessThan(wireBytes / 4);
    }

    private void setShape(LinkShape shape) {
        shaper.getLink("harbor").setShape(shape);
    }

    private void transferAndVerify(List<Flow> flows, int byteCount) throws Exception {
        byte[] expected = new byte[byteCount];
        new Random(1).nextBytes(expected);
        List<Future<byte[]>> results = new ArrayList<>();
        for (Flow flow : flows) {
            fixture.sendInBackground(fixture.connectClient(flow), expected);
            results.add(fixture.submitTask(fixture.acceptConnection().getInputStream()::readAllBytes));
        }
        for (Future<byte[]> result : results) {
            assertThat(result.get()).isEqualTo(expected);
        }
    }

    private ByteCounts waitForPayloadBytes(long expectedBytes) {
        return await().atMost(Duration.ofMinutes(1))
                .until(() -> shaper.getByteCounts(FROM_NORTH), counts -> counts.payloadBytes() == expectedBytes);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(ShaperFixture.TIMEOUT_MILLIS);
    }
}
