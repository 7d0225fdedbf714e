package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** What the state machines of one worker share. */
record WorkerContext(
        String site,
        WorkerInfo self,
        ObservableValue<MirrorConfig> config,
        Scheduler scheduler,
        Transport transport,
        ProblemRegistry problems,
        IntSupplier capacityPercent,
        BooleanSupplier isCopyingBacklog,
        Supplier<Set<Integer>> reachableBrokerIds,
        ProbeRoute probeRoute) {
    /** Returns the other sites of the current configuration. */
    Set<String> getOtherSites() {
        return new TreeSet<>(config.get().getOtherSites(site));
    }

    Set<String> getOrigins() {
        return new TreeSet<>(config.get().getOrigins(site));
    }
}
