package io.sitemirror.worker.position;

import java.util.ArrayList;
import java.util.List;

/** The positions of one group that are stored in one record. A typical group has a single block. */
final class PositionBlock {
    /** Keeps a record with the longest metadata below the topic's message limit. */
    static final int MAX_POSITION_COUNT = 16;

    final GroupState group;
    final int index;
    final List<PositionState> positions = new ArrayList<>();

    PositionBlock(GroupState group, int index) {
        this.group = group;
        this.index = index;
    }
}
