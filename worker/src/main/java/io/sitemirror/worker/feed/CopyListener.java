package io.sitemirror.worker.feed;

import io.sitemirror.worker.history.OriginHistory;

/** Receives a peer's answer to a {@link CopyRequest}.  */
public interface CopyListener {
    /** Why a peer sends no further records. */
    enum End {
        /** The peer holds no further record that the request asks for. */
        COMPLETE,
        /** The peer holds further records, but cannot prove that they are the next ones. */
        UNSERVED_RECORDS,
        /** The peer holds records that the origin lacks. It was not asked to send them, or cannot read them now. */
        NEXT_RECORDS,
        /** The peer is disconnected, or has been unable to read its copy. */
        UNREACHABLE,
        /** The peer runs a release that does not serve copies. */
        UNSUPPORTED,
        /** After {@link #onFound}, the connection ended, the partition moved to another worker, or the peer could not read on. */
        INTERRUPTED
    }

    /** The peer's copy continues the target's. Blocks follow. */
    void onFound(CopyStart start);

    /**
     * Follows {@link #onFound}, and precedes the blocks to which a change applies.
     *
     * @param segmentHistoryId the ID whose chain has the stream's records, or 0
     */
    void onHistory(OriginHistory history, long segmentHistoryId);

    void onBlock(RecordBlock block);

    /** The last event. The subscription holds the credit of its blocks until it is cancelled. */
    void onEnd(End end);
}
