package io.sitemirror.worker.link;

/** The protocols between workers. A connection carries exactly one. */
public enum Service {
    HEARTBEAT(1, Lane.CONTROL),
    DIRECTORY(2, Lane.CONTROL),
    TOPICS(3, Lane.CONTROL),
    BUDGET(4, Lane.CONTROL),
    CHECKPOINTS(5, Lane.CONTROL),
    STATUS(6, Lane.CONTROL),
    POSITIONS(7, Lane.CONTROL),
    RECORDS(8, Lane.DATA),
    DIGESTS(9, Lane.DATA),
    END_OFFSETS(10, Lane.CONTROL),
    TOPICS_RELAY(11, Lane.CONTROL),
    BUDGET_RELAY(12, Lane.CONTROL),
    CHECKPOINTS_RELAY(13, Lane.CONTROL),
    COPIED_TOPICS(20, Lane.CONTROL),
    ADOPTED_RECORDS(21, Lane.DATA),
    GATEWAY(30, Lane.CONTROL),
    ROUTES(31, Lane.CONTROL),
    ROUTE_VOTES(32, Lane.CONTROL);

    private final int wireId;
    private final Lane lane;

    Service(int wireId, Lane lane) {
        this.wireId = wireId;
        this.lane = lane;
    }

    public int getWireId() {
        return wireId;
    }

    public boolean carriesLeases() {
        return this == BUDGET || this == BUDGET_RELAY;
    }

    /** Returns whether a server sends topics, records or positions of its Kafka cluster. */
    public boolean carriesClusterData() {
        return this != HEARTBEAT && this != DIRECTORY && this != STATUS && !carriesLeases();
    }

    public Lane getLane() {
        return lane;
    }
}
