package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.chaos.FaultKind.Scope;
import io.sitemirror.testbed.launcher.Testbed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Divides a number of faults into rounds, depending only on the seed.
 *
 * <p>In a round, each site has a sequence of worker faults and, concurrently, at most one outage. A round has at most one
 * link fault, because healing one site's links also heals its peers'. A site fault is its round's only outage and precedes
 * that site's worker faults. Kinds are drawn without replacement, so that a short run contains many of them.
 */
final class FaultPlan {
    private static final int WORKER_FAULTS_PER_SITE = 3;

    private final Random random;
    private final boolean repeatKinds;
    private final KindPool workerKinds;
    private final KindPool outageKinds;
    private int remainingCount;

    FaultPlan(long seed, Set<FaultKind> kinds, int faultCount, boolean repeatKinds) {
        this.repeatKinds = repeatKinds;
        random = new Random(seed);
        remainingCount = faultCount;
        workerKinds = new KindPool(kinds, kind -> kind.getScope() == Scope.WORKERS);
        outageKinds = new KindPool(kinds, kind -> kind.getScope() != Scope.WORKERS);
    }

    /** Returns the concurrent sequences of the next round, or none after the last round. */
    List<List<Fault>> planRound() {
        List<String> sites = new ArrayList<>(Testbed.SITES);
        Collections.shuffle(sites, random);
        Set<Scope> usedScopes = EnumSet.noneOf(Scope.class);
        List<List<Fault>> sequences = new ArrayList<>();
        for (String site : sites) {
            List<Fault> workerSequence = new ArrayList<>();
            outageKinds
                    .drawFault(site, kind -> canOverlap(kind.getScope(), usedScopes))
                    .ifPresent(fault -> {
                        usedScopes.add(fault.kind().getScope());
                        if (fault.kind().getScope() == Scope.SITE) {
                            workerSequence.add(fault);
                        } else {
                            sequences.add(List.of(fault));
                        }
                    });
            for (int count = 0; count < WORKER_FAULTS_PER_SITE; count++) {
                workerKinds
                        .drawFault(site, kind -> site.equals(Testbed.HARBOR) || !kind.targetsBudgetLeader())
                        .ifPresent(workerSequence::add);
            }
            if (!workerSequence.isEmpty()) {
                sequences.add(workerSequence);
            }
        }
        return sequences;
    }

    private static boolean canOverlap(Scope scope, Set<Scope> usedScopes) {
        return usedScopes.isEmpty()
                || (!usedScopes.contains(Scope.SITE)
                        && (scope == Scope.BROKER || (scope == Scope.LINK && !usedScopes.contains(Scope.LINK))));
    }

    private final class KindPool {
        private final List<FaultKind> allKinds;
        private final List<FaultKind> undrawnKinds;

        KindPool(Set<FaultKind> kinds, Predicate<FaultKind> filter) {
            allKinds = kinds.stream().filter(filter).sorted().toList();
            undrawnKinds = new ArrayList<>(allKinds);
        }

        Optional<Fault> drawFault(String site, Predicate<FaultKind> eligible) {
            if (repeatKinds
                    && undrawnKinds.size() <= allKinds.size() / 2
                    && undrawnKinds.stream().noneMatch(eligible)) {
                undrawnKinds.addAll(allKinds);
            }
            List<FaultKind> candidates = undrawnKinds.stream().filter(eligible).toList();
            if (remainingCount == 0 || candidates.isEmpty()) {
                return Optional.empty();
            }
            FaultKind kind = candidates.get(random.nextInt(candidates.size()));
            undrawnKinds.remove(kind);
            remainingCount--;
            return Optional.of(new Fault(kind, site, random.nextLong()));
        }
    }
}
