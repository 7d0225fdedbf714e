package io.sitemirror.gateway.site;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The handover of a classic group whose former members have all used this gateway, so that it need not wait for others. A
 * miscount can only cause repeats or a delay. Thread-safe.
 */
public final class MovingGroup {
    private final CompletableFuture<Void> allWaiting = new CompletableFuture<>();
    private final CompletableFuture<Void> allJoining = new CompletableFuture<>();
    private final Set<String> waitingMemberIds = new HashSet<>();
    private final int memberCount;
    private int joinCount;

    MovingGroup(int memberCount) {
        this.memberCount = memberCount;
    }

    /** Completes, on any thread, when each member has a heartbeat pending or has begun to join. */
    public synchronized CompletableFuture<Void> addHeartbeat(String memberId) {
        waitingMemberIds.add(memberId);
        completeSteps();
        return allWaiting;
    }

    /** Completes, on any thread, when each member has begun to join, and therefore commits no more. */
    public synchronized CompletableFuture<Void> addJoin() {
        joinCount++;
        completeSteps();
        return allJoining;
    }

    private void completeSteps() {
        if (waitingMemberIds.size() + joinCount >= memberCount) {
            allWaiting.complete(null);
        }
        if (joinCount >= memberCount) {
            allJoining.complete(null);
        }
    }
}
