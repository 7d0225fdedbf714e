package io.sitemirror.worker.position.state;

import java.util.ArrayList;
import java.util.List;

/** The positions of one group that are stored in one record. A typical group has a single block. */
public final class PositionBlock {
    /** Keeps a record with the longest metadata below the topic's message limit. */
    public static final int MAX_POSITION_COUNT = 16;

    public final GroupState group;
    public final int index;
    public final List<PositionState> positions = new ArrayList<>();

    /** How many further records hold commit metadata of these positions. */
    public int metadataPartCount;

    public PositionBlock(GroupState group, int index) {
        this.group = group;
        this.index = index;
    }
}
