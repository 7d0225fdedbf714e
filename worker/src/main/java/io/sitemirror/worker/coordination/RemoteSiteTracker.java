package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.AnnouncementReceiver.SiteState;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.SiteDescription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the assignment of one other site through two of its workers, so that the failure of either delays nothing.
 *
 * <p>A higher generation replaces the known assignment at once. Generations restart when Kafka deletes an empty
 * group, so any other confirmed assignment replaces it once no sender has confirmed it for {@link #REGRESSION_DELAY_TICKS}.
 * A worker that has not rejoined still announces the deleted group's generation, unconfirmed. That must not cause the
 * delay again, so a confirmed assignment is also compared with the last confirmed one.
 *
 * <p>The first assignment may also come from a worker of the local site. A seed without a lease can answer only a few
 * workers, and one answer then suffices for all.
 */
final class RemoteSiteTracker {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteSiteTracker.class);
    static final String CONFIG_MISMATCH = "config_mismatch";
    private static final String SITE_UNREACHABLE = "site_unreachable";

    /** Longer than a sender can call an outdated assignment confirmed. */
    private static final int REGRESSION_DELAY_TICKS = 8;

    private static final int UNCONFIRMED_TIMEOUT_TICKS = 12;
    static final int REPORT_DELAY_TICKS = 40;

    private final List<Sender> senders = new ArrayList<>();
    private final WorkerContext context;
    private final String site;
    private final ClusterIdVerifier verifier;
    private final Runnable onChange;
    private @Nullable SiteAssignment assignment;
    private List<HostPort> seeds = List.of();
    /** Null until a state was applied. */
    private @Nullable String clusterId;

    private int confirmedGeneration;
    private int ticksSinceConfirmation;
    private int mismatchTicks;
    private int unreachableTicks;

    RemoteSiteTracker(WorkerContext context, String site, ClusterIdVerifier verifier, Runnable onChange) {
        this.context = context;
        this.site = site;
        this.verifier = verifier;
        this.onChange = onChange;
    }

    /** Dials the site from now on. Until then, only {@link #adoptDescription} provides an assignment. */
    void startDialing() {
        if (senders.isEmpty()) {
            senders.add(new Sender(true));
        }
    }

    /** Sets at least one seed address. The first call must precede {@link #startDialing}. */
    void setSeeds(List<HostPort> newSeeds) {
        seeds = newSeeds;
    }

    Optional<SiteAssignment> getAssignment() {
        return Optional.ofNullable(assignment);
    }

    boolean isReachable() {
        return selectSender().isPresent();
    }

    /** Describes the site for {@link #adoptDescription} at other workers. */
    Optional<SiteDescription> createDescription() {
        return getAssignment()
                .map(known -> SiteDescription.newBuilder()
                        .setClusterId(Objects.requireNonNull(clusterId))
                        .setAssignment(AssignmentCodec.encodeAssignment(known))
                        .build());
    }

    /** Applies a local worker's description of the site, unless something is known about the site already. */
    void adoptDescription(SiteDescription description) {
        try {
            if (clusterId == null) {
                applyState(SiteState.decode(site, description), false);
            }
        } catch (IOException e) {
            LOG.warn("A local worker sent an invalid description: {}", e.getMessage());
        }
    }

    void onTick(Map<String, Long> localDigests) {
        if (senders.isEmpty()) {
            return;
        }
        ticksSinceConfirmation = Math.min(ticksSinceConfirmation + 1, REGRESSION_DELAY_TICKS);
        senders.forEach(Sender::onTick);
        updateAssignment();
        Optional<SiteState> state = selectSender().flatMap(AnnouncementReceiver::getSiteState);
        updateMismatchProblem(state.map(known -> ConfigDigests.findDifferences(localDigests, known.configDigests()))
                .orElse(List.of()));
        updateUnreachableProblem(state.isPresent());
    }

    void close() {
        senders.forEach(sender -> sender.receiver.close());
        verifier.clearProblem(site);
        context.problems().clear(CONFIG_MISMATCH, site);
        context.problems().clear(SITE_UNREACHABLE, site);
    }

    /** Prefers a confirmed assignment, and then the higher generation. */
    private Optional<AnnouncementReceiver> selectSender() {
        return senders.stream()
                .map(sender -> sender.receiver)
                .filter(receiver -> receiver.getSiteState().isPresent())
                .max(Comparator.comparing((AnnouncementReceiver receiver) ->
                                receiver.getAnnouncement().getConfirmed())
                        .thenComparingInt(receiver -> receiver.getSiteState()
                                .orElseThrow()
                                .assignment()
                                .generation()));
    }

    private void updateAssignment() {
        selectSender()
                .ifPresent(receiver -> applyState(
                        receiver.getSiteState().orElseThrow(),
                        receiver.getAnnouncement().getConfirmed()));
        int expectedSenderCount = assignment != null && assignment.workers().size() > 1 ? 2 : 1;
        if (senders.size() < expectedSenderCount) {
            senders.add(new Sender(false));
        } else if (senders.size() > expectedSenderCount) {
            senders.remove(1).receiver.close();
        }
    }

    private void applyState(SiteState state, boolean confirmed) {
        SiteAssignment previous = assignment;
        clusterId = state.clusterId();
        if (!verifier.verifyClusterId(site, state.clusterId())) {
            assignment = null;
        } else if (previous == null
                || state.assignment().generation() > previous.generation()
                || (confirmed && state.assignment().generation() > confirmedGeneration)
                || (confirmed && ticksSinceConfirmation == REGRESSION_DELAY_TICKS)) {
            assignment = state.assignment();
        }
        if (confirmed && state.assignment().equals(assignment)) {
            confirmedGeneration = state.assignment().generation();
            ticksSinceConfirmation = 0;
        }
        if (!Objects.equals(previous, assignment)) {
            ticksSinceConfirmation = 0;
            onChange.run();
        }
    }

    private void updateMismatchProblem(List<String> sections) {
        mismatchTicks = sections.isEmpty() ? 0 : mismatchTicks + 1;
        if (mismatchTicks == 0) {
            context.problems().clear(CONFIG_MISMATCH, site);
        } else if (mismatchTicks >= REPORT_DELAY_TICKS) {
            context.problems()
                    .report(
                            CONFIG_MISMATCH,
                            site,
                            "The configuration files of " + context.site() + " and " + site + " differ in: "
                                    + String.join(", ", sections) + ".",
                            "Deploy the same file at every site.");
        }
    }

    private void updateUnreachableProblem(boolean reachable) {
        unreachableTicks = reachable ? 0 : unreachableTicks + 1;
        if (reachable) {
            context.problems().clear(SITE_UNREACHABLE, site);
        } else if (unreachableTicks % REPORT_DELAY_TICKS == 0) {
            Throwable failure = senders.get(0).receiver.getLastFailure();
            context.problems()
                    .report(
                            SITE_UNREACHABLE,
                            site,
                            "No worker of the site sends its assignment"
                                    + (failure == null || failure.getMessage() == null
                                            ? "."
                                            : ": " + failure.getMessage()),
                            "Check the link, the site's workers and brokers, and sites." + site
                                    + ".workers. Mirroring resumes by itself.");
        }
    }

    /** One connection. Only the primary one dials the seeds, which may be aliases of any worker. */
    private final class Sender {
        private final AnnouncementReceiver receiver;
        private final boolean primary;
        private long attemptCount = context.self().incarnation();
        private int unconfirmedTicks;

        Sender(boolean primary) {
            this.primary = primary;
            receiver = new AnnouncementReceiver(
                    context, site, this::selectAddress, Service.DIRECTORY, RemoteSiteTracker.this::updateAssignment);
        }

        void onTick() {
            boolean unconfirmed = receiver.getLastFailure() == null
                    && !receiver.getAnnouncement().getConfirmed();
            unconfirmedTicks = unconfirmed ? unconfirmedTicks + 1 : 0;
            boolean duplicate = !primary
                    && receiver.getSiteState()
                            .filter(state -> senders.get(0).isConnectedTo(state.senderAddress()))
                            .isPresent();
            if (duplicate || unconfirmedTicks >= UNCONFIRMED_TIMEOUT_TICKS) {
                unconfirmedTicks = 0;
                receiver.reconnect();
            }
        }

        private boolean isConnectedTo(String address) {
            return receiver.getSiteState()
                    .filter(state -> state.senderAddress().equals(address))
                    .isPresent();
        }

        private HostPort selectAddress() {
            Set<HostPort> addresses = new LinkedHashSet<>(primary ? seeds : List.of());
            getAssignment().ifPresent(known -> known.workers().forEach(worker -> addresses.add(worker.address())));
            addresses.removeIf(
                    address -> senders.stream().anyMatch(sender -> sender.isConnectedTo(address.toString())));
            List<HostPort> candidates = addresses.isEmpty() ? seeds : List.copyOf(addresses);
            return candidates.get(Math.floorMod(attemptCount++, candidates.size()));
        }
    }
}
