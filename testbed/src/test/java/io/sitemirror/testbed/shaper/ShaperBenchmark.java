package io.sitemirror.testbed.shaper;

import static io.sitemirror.testbed.shaper.ShaperFixture.FROM_NORTH;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the shaper's delay error, throughput and accounting error. Run its main method with the classes of {@code
 * testbed/target/test-classes} and the jars of {@code testbed/target} and {@code testbed/target/lib}.
 */
public final class ShaperBenchmark {
    private static final Duration WINDOW = Duration.ofSeconds(1);
    private static final long SEND_DURATION_NANOS = 4_000_000_000L;
    private static final int SEGMENTS_PER_WRITE = 20;
    private static final LinkShape HARBOR_SHAPE = new LinkShape(90_000, 1_000_000_000, 0, 0);

    private ShaperBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        measureTraffic("unlimited, 2 ms", new LinkShape(2000, 0, 0, 0), Double.MAX_VALUE, 0, 0);
        measureTraffic("unlimited, 90 ms", HARBOR_SHAPE.withRate(0), Double.MAX_VALUE, 0, 0);
        measureTraffic("link limited to 400 Mbit/s", HARBOR_SHAPE.withRate(400_000_000), Double.MAX_VALUE, 0, 0);
        measureTraffic("sender paced at 400 Mbit/s", HARBOR_SHAPE, 400e6, 0, 0);
        measureTraffic("paced, shaper stalls 300 ms", HARBOR_SHAPE, 400e6, 300, 0);
        measureTraffic("paced, sender bursts 2% of a window", HARBOR_SHAPE, 400e6, 0, 20);
        measureDelay(2000, 1000);
        measureDelay(90_000, 100);
    }

    /** After 1.5 s, stalls the shaper for {@code stallMillis} and advances the sender's schedule by {@code burstMillis}. */
    private static void measureTraffic(
            String label, LinkShape shape, double sendBitsPerSecond, long stallMillis, long burstMillis)
            throws IOException {
        try (ShaperFixture fixture = new ShaperFixture(shape)) {
            OutputStream output = fixture.connectToDiscardingServer(FROM_NORTH);
            fixture.submitTask(() -> {
                Thread.sleep(1500);
                return fixture.shaper.getLink("harbor").callInEventLoop(() -> {
                    Thread.sleep(stallMillis);
                    return null;
                });
            });
            byte[] bytes = new byte[SEGMENTS_PER_WRITE * Transmitter.SEGMENT_PAYLOAD_BYTES];
            long[] sentBytes = new long[(int) (2 * SEND_DURATION_NANOS / FlowCounter.INTERVAL_NANOS)];
            long startNanos = System.nanoTime();
            for (long writeCount = 0; System.nanoTime() - startNanos < SEND_DURATION_NANOS; writeCount++) {
                long dueNanos = (long) (writeCount * SEGMENTS_PER_WRITE * 1500 * 8e9 / sendBitsPerSecond);
                long advanceNanos = dueNanos > 1_500_000_000L ? burstMillis * 1_000_000 : 0;
                LockSupport.parkNanos(startNanos + dueNanos - advanceNanos - System.nanoTime());
                output.write(bytes);
                sentBytes[(int) ((System.nanoTime() - startNanos) / FlowCounter.INTERVAL_NANOS)] +=
                        SEGMENTS_PER_WRITE * 1500;
            }
            long peakBytes =
                    fixture.shaper.getTrafficSeries(List.of(FROM_NORTH), 0).getPeakBytes(WINDOW);
            long sentPeakBytes = new TrafficSeries(0, FlowCounter.INTERVAL_MILLIS, sentBytes).getPeakBytes(WINDOW);
            System.out.printf(
                    "%-36s peak 1 s window: counted %.1f, written %.1f Mbit/s%n",
                    label, peakBytes * 8 / 1e6, sentPeakBytes * 8 / 1e6);
        }
    }

    private static void measureDelay(long roundTripMicros, int sampleCount) throws IOException {
        try (ShaperFixture fixture = new ShaperFixture(new LinkShape(roundTripMicros, 0, 0, 0))) {
            Socket client = fixture.connectClient(FROM_NORTH);
            Socket server = fixture.acceptConnection();
            long[] errorMicros = new long[sampleCount];
            for (int index = 0; index < sampleCount; index++) {
                long startNanos = System.nanoTime();
                client.getOutputStream().write(0);
                server.getInputStream().skipNBytes(1);
                errorMicros[index] = (System.nanoTime() - startNanos) / 1000 - roundTripMicros / 2;
            }
            Arrays.sort(errorMicros);
            System.out.printf(
                    "one-way delay error at %d us round trip: median %d us, p99 %d us%n",
                    roundTripMicros, errorMicros[sampleCount / 2], errorMicros[sampleCount * 99 / 100 - 1]);
        }
    }
}
