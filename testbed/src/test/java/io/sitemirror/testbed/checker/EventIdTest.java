package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.ScriptedHistory.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventIdTest {
    private static final long TIMESTAMP = 1_800_000_000_000L;
    private static final Header NULL_HEADER = new RecordHeader("flag", null);
    private static final Header EMPTY_HEADER = new RecordHeader("flag", new byte[0]);
    private static final Header ORIGIN_HEADER = new RecordHeader(OriginHeader.KEY, new byte[OriginHeader.SIZE]);

    private final EventId id = new EventId(899_999, Integer.MAX_VALUE);
    private final byte[] key = {};
    private final byte[] value = new byte[100];

    @BeforeEach
    void writeId() {
        id.writeTo(TIMESTAMP, key, value, new Header[] {NULL_HEADER, EMPTY_HEADER});
    }

    @Test
    void readsIdWithAndWithoutOriginHeader() {
        assertThat(readId(TIMESTAMP, key, value, NULL_HEADER, EMPTY_HEADER)).isEqualTo(id);
        assertThat(readId(TIMESTAMP, key, value, NULL_HEADER, EMPTY_HEADER, ORIGIN_HEADER))
                .isEqualTo(id);
    }

    @Test
    void rejectsChangedTimestampOrKey() {
        assertThat(readId(TIMESTAMP + 1, key, value, NULL_HEADER, EMPTY_HEADER)).isNull();
        assertThat(readId(TIMESTAMP, null, value, NULL_HEADER, EMPTY_HEADER)).isNull();
    }

    @Test
    void rejectsChangeOfAnyValueByte() {
        for (int index = 0; index < value.length; index++) {
            byte[] changed = value.clone();
            changed[index] ^= 1;
            assertThat(readId(TIMESTAMP, key, changed, NULL_HEADER, EMPTY_HEADER))
                    .as("byte %d", index)
                    .isNull();
        }
    }

    @Test
    void rejectsChangedHeaders() {
        assertThat(readId(TIMESTAMP, key, value, NULL_HEADER)).isNull();
        assertThat(readId(TIMESTAMP, key, value, EMPTY_HEADER, NULL_HEADER)).isNull();
        assertThat(readId(TIMESTAMP, key, value, NULL_HEADER, ORIGIN_HEADER, EMPTY_HEADER))
                .isNull();
        assertThat(readId(TIMESTAMP, key, value, NULL_HEADER, EMPTY_HEADER, ORIGIN_HEADER, ORIGIN_HEADER))
                .isNull();
    }

    @Test
    void distinguishesTombstoneFromEmptyValue() {
        Header[] headers = {new RecordHeader("event-id", new byte[EventId.SIZE])};
        id.writeTo(TIMESTAMP, key, null, headers);
        assertThat(readId(TIMESTAMP, key, null, headers)).isEqualTo(id);
        assertThat(readId(TIMESTAMP, key, new byte[0], headers)).isNull();
    }

    private static EventId readId(long timestamp, byte[] key, byte[] value, Header... headers) {
        return EventId.readFrom(createRecord(0, timestamp, key, value, headers));
    }
}
