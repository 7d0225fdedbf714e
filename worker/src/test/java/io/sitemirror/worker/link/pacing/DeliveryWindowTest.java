package io.sitemirror.worker.link.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeliveryWindowTest {
    private static final int SIZE = 100_000;

    private final DeliveryWindow window = new DeliveryWindow(true);

    @BeforeEach
    void measureRoundTrip() throws ProtocolException {
        window.recordTransmission(SIZE, 0);
        window.onReceipt(SIZE, 0, MILLISECONDS.toNanos(180));
    }

    @Test
    void discountsAPauseButNotALongerDelay() {
        window.recordTransmission(SIZE, MILLISECONDS.toNanos(1_000));
        window.recordTransmission(SIZE, MILLISECONDS.toNanos(1_200));

        assertThat(window.onPause(MILLISECONDS.toNanos(150), MILLISECONDS.toNanos(1_500)))
                .isEqualTo(SIZE);
        assertThat(window.getDelayedBytes(MILLISECONDS.toNanos(1_500))).isEqualTo(SIZE);
        assertThat(window.getDelayedBytes(MILLISECONDS.toNanos(1_700))).isEqualTo(2 * SIZE);
    }

    @Test
    void stopsASlowConnectionWhosePathHasStalled() {
        window.recordTransmission(DeliveryWindow.SLOW_RECEIPT_BYTES, MILLISECONDS.toNanos(1_000));

        assertThat(window.getDelayedBytes(MILLISECONDS.toNanos(1_450))).isZero();
        assertThat(window.getDelayedBytes(MILLISECONDS.toNanos(1_700))).isEqualTo(DeliveryWindow.SLOW_RECEIPT_BYTES);
        assertThat(window.getAvailableBytes(MILLISECONDS.toNanos(1_700))).isZero();
    }

    @Test
    void toleratesALateReceiptOnlySoonAfterARetransmission() throws ProtocolException {

        window.recordTransmission(SIZE, MILLISECONDS.toNanos(1_000));
        assertThat(window.getAvailableBytes(MILLISECONDS.toNanos(1_540))).isZero();
        assertThat(window.getDelayedBytes(MILLISECONDS.toNanos(1_540))).isEqualTo(SIZE);

        window.onRetransmission(MILLISECONDS.toNanos(180), MILLISECONDS.toNanos(1_540));
        assertThat(window.getAvailableBytes(MILLISECONDS.toNanos(1_540))).isPositive();
        assertThat(window.getDelayedBytes(MILLISECONDS.toNanos(1_540))).isZero();

        window.recordTransmission(SIZE, MILLISECONDS.toNanos(5_000));
        window.onReceipt(3 * SIZE, 0, MILLISECONDS.toNanos(5_180));
        window.recordTransmission(SIZE, MILLISECONDS.toNanos(6_000));
        assertThat(window.getAvailableBytes(MILLISECONDS.toNanos(6_540))).isZero();
    }
}
