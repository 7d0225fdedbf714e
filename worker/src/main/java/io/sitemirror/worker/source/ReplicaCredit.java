package io.sitemirror.worker.source;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Accounts one connection's credit to the target's brokers. An append waits for all replicas, so a stream's credit counts
 * for each broker with a replica of its copy. A slow broker's account grows until it is saturated; its streams then stop
 * fetching, and the others keep a part of the window.
 *
 * <p>An account is saturated at {@value #AVAILABLE_CREDIT_FACTOR} times the available credit, but not below its share of the
 * window by stream count. One that has all streams is never saturated, because no other stream could use the credit.
 */
final class ReplicaCredit {
    /** One slow broker can hold four fifths of the window. */
    static final int AVAILABLE_CREDIT_FACTOR = 4;

    /** Limits the accounts that a target can create. Further broker IDs are ignored. */
    private static final int MAX_ACCOUNT_COUNT = 2_000;

    private static final int MAX_REPLICA_COUNT = 16;

    /** The streams with a replica on one broker. */
    final class Account {
        /** The lagging streams whose turn has come while this account was saturated. */
        final FairQueue<OutboundStream> waitingStreams = new FairQueue<>();

        private int memberCount;
        private long heldCredit;

        boolean isSaturated() {
            return memberCount < streamCount
                    && heldCredit > 0
                    && heldCredit >= AVAILABLE_CREDIT_FACTOR * availableCredit.getAsLong()
                    && heldCredit >= windowBytes.getAsLong() * memberCount / streamCount;
        }
    }

    /** The part of one stream. */
    final class Share {
        private Account[] replicaAccounts;
        private long credit;

        private Share(Account[] replicaAccounts) {
            this.replicaAccounts = replicaAccounts;
        }

        /** Sets the credit that the stream holds at the target, or will hold once its fetched records are sent. */
        void setCredit(long newCredit) {
            for (Account account : replicaAccounts) {
                account.heldCredit += newCredit - credit;
            }
            credit = newCredit;
        }

        @Nullable
        Account findSaturatedAccount() {
            for (Account account : replicaAccounts) {
                if (account.isSaturated()) {
                    return account;
                }
            }
            return null;
        }

        void close() {
            setCredit(0);
            streamCount -= replicaAccounts.length > 0 ? 1 : 0;
            Arrays.stream(replicaAccounts).forEach(account -> account.memberCount--);
            replicaAccounts = new Account[0];
        }
    }

    private final Map<Integer, Account> accounts = new HashMap<>();
    private final LongSupplier windowBytes;
    private final LongSupplier availableCredit;

    /** The streams whose replicas are known. */
    private int streamCount;

    ReplicaCredit(LongSupplier windowBytes, LongSupplier availableCredit) {
        this.windowBytes = windowBytes;
        this.availableCredit = availableCredit;
    }

    Share addStream(List<Integer> replicaIds) {
        Account[] replicaAccounts = replicaIds.stream()
                .limit(MAX_REPLICA_COUNT)
                .distinct()
                .filter(id -> accounts.size() < MAX_ACCOUNT_COUNT || accounts.containsKey(id))
                .map(id -> accounts.computeIfAbsent(id, unused -> new Account()))
                .toArray(Account[]::new);
        streamCount += replicaAccounts.length > 0 ? 1 : 0;
        Arrays.stream(replicaAccounts).forEach(account -> account.memberCount++);
        return new Share(replicaAccounts);
    }
}
