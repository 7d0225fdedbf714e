package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.checker.HistoryChecker;
import java.util.List;

/** The steps of each {@link MoveKind}. The group starts at {@code home}, which is the site that a {@link SharedOutage} cuts off. */
record MoveScenario(GroupDriver group, SharedOutage outage, int home, int second, int third) {
    private static final int RAPID_MOVE_COUNT = 5;

    void runMove(MoveKind kind) throws InterruptedException {
        group.startGroup(home, kind == MoveKind.NEW_ORIGIN ? List.of(home) : List.of(home, second, third));
        int lastSite = switch (kind) {
            case OVERLAP -> overlapConsumers();
            case RAPID -> moveRapidly();
            case OLD_CONSUMER -> resumeOldConsumer();
            case REWIND -> rewindAfterMove();
            case NEW_ORIGIN -> addOrigin();
            case DELETED_COPY -> deleteCopy();
            case BOTH_SIDES -> consumeOnBothSides();
            case TRIAL_RUN -> runTrialDuringCut();
            case NEW_PARTITIONS -> addPartitionsDuringCut();
            case CLAMPED_FAILBACK -> failBackOntoClampedPositions();
        };
        group.startConsumer(lastSite);
        group.waitUntilCaughtUp(lastSite);
        group.stopConsumer(lastSite);
        group.waitUntilCopied();
    }

    // Each of the following ends with all consumers stopped, and returns the site of the last start.

    private int overlapConsumers() throws InterruptedException {
        group.startConsumer(second);
        group.waitRandomTime(5_000, 15_000);
        group.stopConsumer(home);
        return leaveSecondSite(third);
    }

    private int moveRapidly() throws InterruptedException {
        List<Integer> sites = List.of(home, second, third);
        for (int count = 0; count < RAPID_MOVE_COUNT; count++) {
            group.moveConsumer(sites.get(count % sites.size()), sites.get((count + 1) % sites.size()));
            group.waitRandomTime(0, 1_000);
        }
        group.moveConsumer(sites.get(RAPID_MOVE_COUNT % sites.size()), second);
        return leaveSecondSite(home);
    }

    private int resumeOldConsumer() throws InterruptedException {
        group.suspendConsumer(home);
        group.startConsumer(second);
        group.waitRandomTime(5_000, 8_000);
        group.stopConsumer(second);
        group.stopConsumer(home);
        group.waitUntilDue(third);
        group.startConsumer(third);
        group.moveConsumer(third, second);
        group.startConsumer(home);
        group.waitRandomTime(2_000, 4_000);
        group.stopConsumer(home);
        return leaveSecondSite(third);
    }

    private int rewindAfterMove() throws InterruptedException {
        group.moveConsumer(home, second);
        group.stopConsumer(second);
        group.rewindGroup(second);
        group.waitUntilDue(home);
        return home;
    }

    /** The restart stands for the consumer's next metadata refresh, which by default is up to 5 minutes later. */
    private int addOrigin() throws InterruptedException {
        group.moveConsumer(home, second);
        group.getTopics().createTopic(second, "");
        group.waitUntilCopied();
        leaveSecondSite(third);
        return second;
    }

    private int deleteCopy() throws InterruptedException {
        group.stopConsumer(home);
        group.waitUntilDue(home);
        group.getTopics().deleteCopy(second, home);
        group.waitUntilCopied();
        group.waitUntilDue(home);
        return home;
    }

    private int consumeOnBothSides() throws InterruptedException {
        outage.waitForStage(SharedOutage.Stage.SITE_CUT);
        group.startConsumer(second);
        group.waitRandomTime(5_000, 10_000);
        outage.waitForStage(SharedOutage.Stage.HEALED);
        group.waitRandomTime(3_000, 10_000);
        group.stopConsumer(home);
        return leaveSecondSite(home);
    }

    private int runTrialDuringCut() throws InterruptedException {
        outage.waitForStage(SharedOutage.Stage.SITE_CUT);
        group.startConsumer(second);
        group.waitRandomTime(1_000, 4_000);
        group.stopConsumer(second);
        group.waitRandomTime(3_000, 6_000);
        group.stopConsumer(home);
        outage.waitForStage(SharedOutage.Stage.HEALED);
        group.waitUntilDue(home);
        return home;
    }

    private int addPartitionsDuringCut() throws InterruptedException {
        outage.waitForStage(SharedOutage.Stage.SITE_CUT);
        group.stopConsumer(home);
        group.getTopics().addPartitions(second);
        group.getTopics().createTopic(second, "-new");
        group.waitRandomTime(HistoryChecker.MAX_CHECKPOINT_AGE_MS, HistoryChecker.MAX_CHECKPOINT_AGE_MS + 1_000);
        group.startConsumer(second);
        outage.waitForStage(SharedOutage.Stage.HEALED);
        group.waitUntilCopied();
        return leaveSecondSite(home);
    }

    /** The positions reach {@code home} from the second site, while the third site's records do not. */
    private int failBackOntoClampedPositions() throws InterruptedException {
        group.moveConsumer(home, second);
        outage.waitForStage(SharedOutage.Stage.PATH_CUT);
        group.waitRandomTime(4_000, 6_000);
        group.moveConsumer(second, home);
        group.waitRandomTime(1_000, 3_000);
        group.stopConsumer(home);
        outage.waitForStage(SharedOutage.Stage.HEALED);
        group.waitUntilDue(third);
        return third;
    }

    /** Keeps consuming at the second site until a position that has stopped following it would be too old. */
    private int leaveSecondSite(int nextSite) throws InterruptedException {
        group.waitRandomTime(2_000, 3_000);
        group.waitUntilDue(nextSite);
        group.stopConsumer(second);
        return nextSite;
    }
}
