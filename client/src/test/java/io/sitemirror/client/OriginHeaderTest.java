package io.sitemirror.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;

class OriginHeaderTest {
    private static final OriginHeader HEADER = new OriginHeader(new Uuid(1, 2), 3, 4);

    @Test
    void encodesTheDocumentedLayout() {
        assertThat(HexFormat.of().formatHex(HEADER.encode()))
                .isEqualTo("01" + "0000000000000001" + "0000000000000002" + "00000003" + "0000000000000004");
        assertThat(OriginHeader.decode(HEADER.encode())).isEqualTo(HEADER);
    }

    @Test
    void namesTheVersionAndLengthOfAnInvalidValue() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> OriginHeader.decode(new byte[] {2, 0}))
                .withMessageContaining("version 2 with 2 bytes");
    }

    @Test
    void findsOnlyTheLastHeader() {
        Header origin = new RecordHeader(OriginHeader.KEY, HEADER.encode());
        Header forwarded = new RecordHeader(OriginHeader.KEY, new OriginHeader(new Uuid(5, 6), 7, 8).encode());

        assertThat(OriginHeader.find(new Header[] {forwarded, origin})).contains(HEADER);
        assertThat(OriginHeader.find(new Header[] {origin, new RecordHeader("trace", HEADER.encode())}))
                .isEmpty();
        assertThat(OriginHeader.find(new Header[] {new RecordHeader(OriginHeader.KEY, null)}))
                .isEmpty();
        assertThat(OriginHeader.find(new Header[0])).isEmpty();
    }

    @Test
    void precedesOnlyPositionsOfItsOwnHistory() {
        assertThat(HEADER.isBefore(HEADER.getNextPosition())).isTrue();
        assertThat(HEADER.isBefore(new OriginPosition(HEADER.topicId(), 3, 4))).isFalse();
        assertThat(HEADER.isBefore(new OriginPosition(HEADER.topicId(), 2, 9))).isFalse();
        assertThat(HEADER.isBefore(new OriginPosition(new Uuid(9, 9), 3, 9))).isFalse();
    }

    @Property
    void arbitraryValueIsIgnoredOrEncodesToItself(
            @ForAll @Size(min = 28, max = 30) byte[] value, @ForAll boolean versioned) {
        if (versioned) {
            value[0] = 1;
        }
        assertThat(OriginHeader.find(new Header[] {new RecordHeader(OriginHeader.KEY, value)}).stream())
                .allSatisfy(header -> {
                    assertThat(header.encode()).isEqualTo(value);
                    assertThat(header.offset()).isNotNegative();
                });
    }
}
