package io.sitemirror.gateway.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.SiteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Harbor's brokers have not answered the command. */
class SiteSurveyTest {
    @Test
    void silenceAloneDecidesNothing() {
        assertThat(createSurvey().isDecided("harbor")).isFalse();
        assertThat(createSurvey().isDecided("north")).isTrue();
    }

    @Test
    void siteThatAnotherReachesIsRunning() {
        SiteSurvey survey = createSurvey(createStatus(0, true, 60_000), createStatus(4, true, 500));

        assertThat(survey.isDecided("harbor")).isFalse();
        assertThat(survey.isRunning("harbor")).isTrue();
    }

    @Test
    void workersThatHaveJustStartedConfirmNoOutage() {
        assertThat(createSurvey(createStatus(0, false, 500)).isDecided("harbor"))
                .isFalse();
    }

    @Test
    void siteWithWhichAllOthersHaveLostContactIsDark() {
        SiteSurvey survey = createSurvey(createStatus(0, true, 4_000), createStatus(0, false, 500));

        assertThat(survey.isDecided("harbor")).isTrue();
        assertThat(survey.isRunning("harbor")).isFalse();
    }

    @Test
    void siteWhoseWorkersOutliveItsBrokersIsNotRunning() {
        assertThat(createSurvey(createStatus(4, true, 20_000)).isRunning("harbor"))
                .isFalse();
    }

    private static SiteSurvey createSurvey(SiteStatus... statuses) {
        return new SiteSurvey(List.of("north", "east"), List.of(statuses));
    }

    private static SiteStatus createStatus(int connectionCount, boolean imported, long ageMs) {
        return new SiteStatus(
                "north",
                List.of(),
                List.of(),
                List.of(new CheckpointStatus("harbor", 0, 0, 0, 0, ageMs, imported)),
                List.of(new SiteStatus.Peer("harbor", connectionCount, 0, 0, null, List.of())),
                List.of(),
                Map.of(),
                List.of(),
                Map.of());
    }
}
