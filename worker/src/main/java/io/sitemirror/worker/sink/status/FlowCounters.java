package io.sitemirror.worker.sink.status;

/** What this worker has appended for one origin since it started. */
public final class FlowCounters {
    private long recordCount;
    private long byteCount;

    public void addRecord(int size) {
        recordCount++;
        byteCount += size;
    }

    public long getRecordCount() {
        return recordCount;
    }

    public long getByteCount() {
        return byteCount;
    }
}
