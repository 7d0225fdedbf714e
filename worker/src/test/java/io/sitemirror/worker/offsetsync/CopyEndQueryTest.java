package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.proto.CopyEnd;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group is at offset 3 of the copy, and its position is beyond the copy's end in a later leader epoch. */
class CopyEndQueryTest extends SyncScenario {
    private OffsetTranslator translator;

    @BeforeEach
    void loadTranslator() {
        translator = site.startWorker().translator;
        translatePosition(0);
        site.advanceSeconds(2);
    }

    @Test
    void verdictAppliesOnlyToTheQueriedLeaderEpoch() {
        assertThat(translatePosition(1)).isEqualTo(new LocalPosition(3, Kind.UNVALIDATED));
        Map<String, List<CopyEnd>> ends = translator.listUnvalidatedEnds(originSite -> true, 10);

        applyVerdicts(ends, true);
        assertThat(translatePosition(1)).isEqualTo(new LocalPosition(11, Kind.CLAMPED));

        assertThat(translatePosition(2)).isEqualTo(new LocalPosition(3, Kind.UNVALIDATED));
        applyVerdicts(ends, true);
        assertThat(translatePosition(2)).isEqualTo(new LocalPosition(3, Kind.UNVALIDATED));
    }

    @Test
    void lostEndKeepsThePositionAndIsNotQueriedAgain() {
        translatePosition(1);

        applyVerdicts(translator.listUnvalidatedEnds(originSite -> true, 10), false);

        assertThat(translatePosition(1)).isEqualTo(new LocalPosition(3, Kind.UNVALIDATED));
        assertThat(translator.listUnvalidatedEnds(originSite -> true, 10)).isEmpty();
    }

    /** Commands look up the copy's end with the maximum leader epoch. */
    @Test
    void lookupOfTheCopyEndHidesNoLaterElection() {
        translatePosition(Integer.MAX_VALUE);
        copyRecords(110, 112);
        site.advanceSeconds(2);

        assertThat(translatePosition(1)).isEqualTo(new LocalPosition(3, Kind.UNVALIDATED));
    }

    private void applyVerdicts(Map<String, List<CopyEnd>> endsBySite, boolean retained) {
        assertThat(endsBySite).hasSize(1);
        endsBySite.forEach((originSite, ends) -> translator.applyEndVerdicts(
                originSite,
                List.of(ends.get(0).toBuilder().setRetained(retained).build())));
    }

    private LocalPosition translatePosition(int leaderEpoch) {
        return translator.toLocal(COPY, new OriginPosition(origin.getTopicId(), leaderEpoch, 120), List.of(), 3);
    }
}
