package io.sitemirror.worker.feed.column;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** The positions of the records' fields in a payload of rows. A record has its timestamp, value size, key and value in that order. */
public final class RecordIndex {
    static final int TIMESTAMP_START = 0;
    static final int TIMESTAMP_END = 1;
    static final int KEY_START = 2;
    static final int VALUE_START = 3;
    static final int VALUE_SIZE = 4;
    static final int FIELD_COUNT = 5;

    int[] fields = IntArrays.EMPTY_ARRAY;
    int recordCount;

    /** {@code valueSize} is -1 for a null value. */
    public void addRecord(int timestampStart, int timestampEnd, int keyStart, int valueStart, int valueSize) {
        int row = FIELD_COUNT * recordCount++;
        // Further records only count, because their payload stays in rows.
        if (recordCount <= ColumnEncoder.MAX_RECORD_COUNT) {
            fields = IntArrays.grow(fields, row + FIELD_COUNT);
            fields[row + TIMESTAMP_START] = timestampStart;
            fields[row + TIMESTAMP_END] = timestampEnd;
            fields[row + KEY_START] = keyStart;
            fields[row + VALUE_START] = valueStart;
            fields[row + VALUE_SIZE] = valueSize;
        }
    }

    public void clear() {
        recordCount = 0;
    }
}
