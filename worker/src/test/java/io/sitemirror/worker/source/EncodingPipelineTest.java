package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.Compression;
import io.sitemirror.worker.feed.FrameEncoder;
import io.sitemirror.worker.feed.Payload;
import io.sitemirror.worker.feed.PayloadWriter;
import io.sitemirror.worker.feed.TestRecords;
import io.sitemirror.worker.proto.FeedEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EncodingPipelineTest {
    private final List<Runnable> jobs = new ArrayList<>();
    private final List<ByteBuf> frames = new ArrayList<>();

    @Property(tries = 50)
    void deliversDecodableFramesInOrderWhicheverJobEndsFirst(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        frames.clear();
        EncodingPipeline pipeline = new EncodingPipeline(Runnable::run, jobs::add);
        for (long streamId = 0; streamId < 40; streamId++) {
            encodeEvent(pipeline, streamId, List.of(Compression.values()).get(random.nextInt(3)));
            while (!jobs.isEmpty() && (streamId == 39 || random.nextInt(4) == 0)) {
                jobs.remove(random.nextInt(jobs.size())).run();
            }
        }
        pipeline.close();

        assertThat(TestRecords.decodeEvents(frames))
                .isEqualTo(LongStream.range(0, 40)
                        .mapToObj(EncodingPipelineTest::createEvent)
                        .toList());
    }

    @Example
    void discardsPendingResultsWhenClosed() {
        EncodingPipeline pipeline = new EncodingPipeline(Runnable::run, jobs::add);
        encodeEvent(pipeline, 1, Compression.FAST_COLUMNS);
        encodeEvent(pipeline, 2, Compression.FAST);
        pipeline.close();
        jobs.forEach(Runnable::run);

        assertThat(frames).isEmpty();
        assertThat(pipeline.getPendingJobCount()).isZero();
    }

    private void encodeEvent(EncodingPipeline pipeline, long streamId, Compression compression) {
        PayloadWriter writer = new PayloadWriter();
        writer.writeEvent(createEvent(streamId));
        Payload payload = writer.getPayload();
        pipeline.encodeNext(
                new FrameEncoder.Input(payload, 0, payload.getSize(), true),
                compression,
                Set.of(),
                result -> frames.addAll(result.frames()));
    }

    /** The common content makes a frame refer to earlier ones of its zstd stream. */
    private static FeedEvent createEvent(long streamId) {
        return FeedEvent.newBuilder()
                .setStreamId(streamId)
                .setHeartbeat(FeedEvent.Heartbeat.newBuilder()
                        .addAllToggledStreamIds(new Random(1).longs(20).boxed().toList()))
                .build();
    }
}
