package io.sitemirror.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sitemirror.gateway.transport.Request;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;

/** Any bytes end in a response or in a closed connection, with bounded memory and no leaked buffer. */
public class RequestFuzzTest {
    private static final long MAX_ALLOCATED_BYTES = 2 << 20;

    /** The entry point for Jazzer. */
    public static void fuzzerTestOneInput(byte[] input) throws Exception {
        SimulatedSite site = new SimulatedSite();
        site.copy.appendCopies(0, 100, 10);
        for (ListenerRole role : ListenerRole.values()) {
            try {
                SimulatedSite.callSession(site.openSession(role, SimulatedSite.BROKER_ID), removeWait(input));
            } catch (ExecutionException e) {
                assertThat(e.getCause()).isInstanceOf(RuntimeException.class);
            }
        }
        // By now the parser's classes are loaded.
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        removeWait(input);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(MAX_ALLOCATED_BYTES);
        assertThat(site.responseBuffers).allMatch(buffer -> buffer.refCnt() == 0);
    }

    @Property(tries = 2_000)
    void survivesMutatedRequests(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<ApiMessage> requests = SampleRequests.listRequests();
        ApiMessage request = requests.get(random.nextInt(requests.size()));
        int lowestVersion = request.lowestSupportedVersion();
        int version = request instanceof FindCoordinatorRequestData || request instanceof OffsetFetchRequestData
                ? random.nextInt(lowestVersion, 4)
                : random.nextInt(lowestVersion, Math.min(request.highestSupportedVersion(), 12) + 1);
        byte[] bytes = Utils.toArray(SimulatedSite.encodeRequest(request, version));
        for (int count = random.nextInt(4); count >= 0; count--) {
            bytes[random.nextInt(bytes.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 2) ^ 0x80 * random.nextInt(2));
        }
        fuzzerTestOneInput(random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes);
    }

    /** Returns a copy of {@code input}, in which a fetch does not wait. */
    private static ByteBuffer removeWait(byte[] input) {
        ByteBuffer frame = ByteBuffer.wrap(input.clone());
        try {
            Request request = Request.parse(frame.duplicate());
            return request.body() instanceof FetchRequestData fetch
                    ? SimulatedSite.encodeRequest(fetch.setMaxWaitMs(0), request.getVersion())
                    : frame;
        } catch (RuntimeException e) {
            return frame;
        }
    }
}
