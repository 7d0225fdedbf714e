package io.sitemirror.worker.link.striping;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import java.net.ProtocolException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StripedServerConnectionTest {
    private static final int BURST_MESSAGE_COUNT = 16;

    /** Each stripe transmits one message per step, and the sender starts a burst whenever the connection is writable. */
    @Test
    void queuesAtMostOneBurstPerStripe() throws ProtocolException {
        List<QueueingStripe> stripes = List.of(new QueueingStripe(), new QueueingStripe());
        StripedServerConnection connection = new StripedServerConnection(stripes.get(0), () -> {});
        connection.open(unused -> new ConnectionHandler() {
            @Override
            public void onMessage(ByteBuf message) {}

            @Override
            public void onClose(Throwable cause) {}
        });
        connection.addStripe(stripes.get(1));

        for (int step = 0; step < 100; step++) {
            while (connection.isWritable()) {
                for (int index = 0; index < BURST_MESSAGE_COUNT; index++) {
                    connection.send(Unpooled.buffer(1).writeByte(0));
                }
            }
            assertThat(stripes)
                    .allSatisfy(stripe -> assertThat(stripe.queuedCount).isBetween(1, BURST_MESSAGE_COUNT));
            stripes.forEach(stripe -> stripe.queuedCount--);
        }
    }

    private static final class QueueingStripe implements Connection {
        int queuedCount;

        @Override
        public String getPeerSite() {
            return "harbor";
        }

        @Override
        public void send(ByteBuf message) {
            message.release();
            queuedCount++;
        }

        @Override
        public boolean isWritable() {
            return queuedCount == 0;
        }

        @Override
        public void close() {}
    }
}
