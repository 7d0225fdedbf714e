package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Option;

/** The options that select consumer moves, and the rounds in which all selected moves run concurrently. */
final class MoveRounds {
    @Option(
            names = "--moves",
            paramLabel = "KIND",
            split = " *, *",
            splitSynopsisLabel = ",",
            description = "Kinds of consumer move. Default: ${COMPLETION-CANDIDATES}.")
    Set<MoveKind> kinds = EnumSet.allOf(MoveKind.class);

    @Option(names = "--no-moves", description = "Run none of them.")
    boolean disabled;

    private final List<AutomaticSwitches.SiteFault> siteFaults = new CopyOnWriteArrayList<>();
    private int roundCount;

    boolean isEnabled() {
        return !disabled;
    }

    /** Returns the cuts of a whole site that the moves have made. */
    List<AutomaticSwitches.SiteFault> getSiteFaults() {
        return siteFaults;
    }

    int getCompletedCount() {
        return roundCount * kinds.size();
    }

    void runRound(Experiment experiment, long seed) throws InterruptedException {
        if (disabled) {
            return;
        }
        Random random = new Random(new SplittableRandom(seed).nextLong() + roundCount);
        List<Integer> sites = new ArrayList<>(List.of(0, 1, 2));
        Collections.shuffle(sites, random);
        SharedOutage outage = new SharedOutage(
                experiment,
                sites.get(0),
                sites.get(2),
                (int) kinds.stream().filter(MoveKind::cutsLinks).count(),
                siteFaults::add);
        List<ConcurrentSteps.Step> moves = new ArrayList<>();
        for (MoveKind kind : kinds) {
            long moveSeed = random.nextLong();
            moves.add(() -> {
                try (GroupDriver group = new GroupDriver(experiment, kind.toString(), roundCount, moveSeed)) {
                    new MoveScenario(group, outage, sites.get(0), sites.get(1), sites.get(2)).runMove(kind);
                }
            });
        }
        try {
            ConcurrentSteps.runAll(moves);
        } finally {
            outage.healLinks();
        }
        roundCount++;
    }
}
