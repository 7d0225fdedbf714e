package io.sitemirror.gateway.numbering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.config.RouteConfig;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class VirtualOffsetsTest {
    private static final long MAX_OFFSET = (1L << 47) - 2;
    private static final int MAX_EPOCH = 1 << 17;

    @Test
    void keepsTheNumbersThatApplicationsHaveStored() {
        assertThat(VirtualOffsets.encodeOffset(0, 0, 42)).isEqualTo(281_474_976_710_698L);
        assertThat(VirtualOffsets.encodeOffset(0, -1, 42)).isEqualTo(281_474_976_710_698L);
        assertThat(VirtualOffsets.encodeOffset(0, 3, 42)).isEqualTo(281_478_197_936_170L);
        assertThat(VirtualOffsets.encodeOffset(2, 3, 42)).isEqualTo(844_428_151_357_482L);
        assertThat(VirtualOffsets.encodeLocalOffset(2, 42)).isEqualTo(13_194_139_533_354L);
    }

    @Test
    void localOffsetsOfEverySitePrecedeAllOthers() {
        long last = VirtualOffsets.encodeLocalOffset(RouteConfig.MAX_SLOT_COUNT - 1, VirtualOffsets.MAX_LOCAL_OFFSET);
        assertThat(last).isLessThan(VirtualOffsets.encodeOffset(0, 0, 0));
        assertThat(VirtualOffsets.getIncarnation(last)).isEqualTo(-1);
    }

    @Property
    void increasesAcrossALostTail(
            @ForAll @IntRange(max = MAX_EPOCH / 2) int epoch,
            @ForAll @IntRange(min = 1, max = MAX_EPOCH / 2) int epochIncrease,
            @ForAll @LongRange(max = MAX_OFFSET / 2) long divergenceOffset,
            @ForAll @LongRange(min = 1, max = VirtualOffsets.EPOCH_STEP) long lostCount) {
        assertThat(VirtualOffsets.encodeOffset(1, epoch + epochIncrease, divergenceOffset))
                .isGreaterThan(VirtualOffsets.encodeOffset(1, epoch, divergenceOffset + lostCount - 1));
    }

    @Property
    void nextIncarnationStartsAfterEveryPosition(
            @ForAll @IntRange(max = 32_765) int incarnation,
            @ForAll @IntRange(max = MAX_EPOCH) int epoch,
            @ForAll @LongRange(max = MAX_OFFSET) long offset) {
        long position = VirtualOffsets.encodeOffset(incarnation, epoch, offset) + 1;
        assertThat(VirtualOffsets.encodeOffset(incarnation + 1, 0, 0)).isGreaterThan(position);
        assertThat(VirtualOffsets.getIncarnation(position)).isEqualTo(incarnation);
    }

    @Property
    void positionsAreExactInADouble(
            @ForAll @IntRange(max = VirtualOffsets.MAX_DOUBLE_SAFE_INCARNATION) int incarnation,
            @ForAll @IntRange(max = MAX_EPOCH) int epoch,
            @ForAll @LongRange(max = MAX_OFFSET) long offset) {
        assertThat(VirtualOffsets.encodeOffset(incarnation, epoch, offset) + 1).isLessThan(1L << 53);
    }

    @Property
    void distanceIgnoresLeaderChanges(
            @ForAll @IntRange(max = MAX_EPOCH) int firstEpoch,
            @ForAll @IntRange(max = MAX_EPOCH) int secondEpoch,
            @ForAll @IntRange(min = -(1 << 29), max = (1 << 29) - 1) int distance) {
        long first = VirtualOffsets.encodeOffset(0, firstEpoch, 1L << 40);
        long second = VirtualOffsets.encodeOffset(0, secondEpoch, (1L << 40) + distance);
        assertThat(VirtualOffsets.estimateDistance(first, second)).isEqualTo(distance);
    }

    @Test
    void refusesCoordinatesThatWouldReachTheNextIncarnation() {
        assertThat(VirtualOffsets.isEncodable(0, 1 << 18, 0)).isFalse();
        assertThat(VirtualOffsets.isEncodable(0, Integer.MAX_VALUE, 0)).isFalse();
        assertThat(VirtualOffsets.isEncodable(0, 0, (1L << 48) - 1)).isFalse();
        assertThat(VirtualOffsets.isEncodable(32_767, 0, 0)).isFalse();
        assertThatThrownBy(() -> VirtualOffsets.encodeOffset(0, 0, -1)).hasMessageContaining("offset=-1");
    }
}
