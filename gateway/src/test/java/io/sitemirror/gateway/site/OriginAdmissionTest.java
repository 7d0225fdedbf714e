package io.sitemirror.gateway.site;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** No other site of the route has answered since the gateway started. */
class OriginAdmissionTest implements OriginAdmission.Evidence {
    private boolean marked;
    private boolean uninterrupted;
    private boolean peerConnected;
    private final OriginAdmission admission = new OriginAdmission(
            "north", "default", this, () -> completedFuture(uninterrupted), () -> completedFuture(peerConnected));

    @Test
    void restartedSiteIsRefusedUntilItsWorkersReachAPeer() {
        assertThat(admission.findRefusal()).contains("north may have been restored");

        peerConnected = true;
        assertThat(admission.findRefusal()).isNull();
    }

    @Test
    void restartedSiteServesItsRecordsWhileAllPeersAreDark() {
        expectFailure(
                "gateway-restart-withholds-origins",
                "may have been restored",
                () -> assertThat(admission.findRefusal()).isNull());
    }

    @Test
    void siteThatHasRunSinceTheSwitchNeedsNoPeer() {
        uninterrupted = true;
        assertThat(admission.findRefusal()).isNull();
    }

    @Override
    public boolean isSufficient() {
        return marked;
    }

    @Override
    public void markUnrestored() {
        marked = true;
    }
}
