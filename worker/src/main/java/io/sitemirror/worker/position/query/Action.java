package io.sitemirror.worker.position.query;

/** What an operator does next about a group, from the most urgent to the least. Each {@link FailoverReport.State} has one. */
public enum Action {
    DECIDE("A start may skip records. Correct the cause, or accept the state."),
    REPAIR("The brokers refuse its offsets. Correct what 'sitemirror status' names."),
    RESOLVE("It runs at several sites. Keep one, and run 'sitemirror failover --to' that site."),
    REWIND("Its output may be missing. Run 'sitemirror failover --consistent'."),
    DECLARE("Its topics are unknown. List them in groups.subscriptions, or pass --topics."),
    STOP("It is still running. Stop it."),
    WAIT("Its records or commits are on their way. Wait."),
    START("Start it. It skips nothing.");

    private final String instruction;

    Action(String instruction) {
        this.instruction = instruction;
    }

    public String getInstruction() {
        return instruction;
    }
}
