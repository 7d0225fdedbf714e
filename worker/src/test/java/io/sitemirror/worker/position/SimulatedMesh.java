package io.sitemirror.worker.position;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import java.util.function.UnaryOperator;

/** Three {@link SimulatedSite}s, for scenarios that need exact control over offsets. */
final class SimulatedMesh extends AbstractMesh<SimulatedSite> {
    SimulatedMesh(long seed, UnaryOperator<OffsetTranslator> translatorDecorator) {
        super(seed);
        startSites(name -> new SimulatedSite(this, name, translatorDecorator));
    }
}
