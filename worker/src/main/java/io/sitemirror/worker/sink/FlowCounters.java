package io.sitemirror.worker.sink;

/** What this worker has appended for one origin since it started. */
final class FlowCounters {
    private long recordCount;
    private long byteCount;

    void addRecord(int size) {
        recordCount++;
        byteCount += size;
    }

    long getRecordCount() {
        return recordCount;
    }

    long getByteCount() {
        return byteCount;
    }
}
