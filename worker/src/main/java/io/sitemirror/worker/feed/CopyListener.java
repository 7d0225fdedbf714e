package io.sitemirror.worker.feed;

/** Receives a peer's answer to a {@link CopyRequest}. A peer reports no start, loss or divergence. */
public interface CopyListener {
    /** Why a peer sends no further records. */
    enum End {
        /** The peer holds no further record that the request asks for. */
        COMPLETE,
        /** The peer holds further records, but cannot prove that they are the next ones. */
        UNSERVED_RECORDS,
        /** The peer runs a release that does not serve copies. */
        UNSUPPORTED,
        /** The connection ended, or the partition moved to another worker of the peer, after {@link #onFound}. */
        INTERRUPTED
    }

    /** The peer's copy continues the target's. Blocks follow. */
    void onFound();

    void onBlock(RecordBlock block);

    /** The last event. The subscription holds the credit of its blocks until it is cancelled. */
    void onEnd(End end);
}
