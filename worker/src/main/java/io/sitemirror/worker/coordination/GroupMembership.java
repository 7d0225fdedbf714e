package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.BrokerProber;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.membership.BrokerGroupProtocol;
import io.sitemirror.worker.kafka.membership.GroupProtocol;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Membership} of a running worker, based on Kafka's group coordinator. Thread-safe. */
public final class GroupMembership implements Membership, AutoCloseable {
    /** The classic group that a site's workers join. */
    public static final String GROUP_ID = "__sitemirror.workers";

    private static final long LEAVE_TIMEOUT_MS = 2_000;

    private final ObservableValue<Map<String, SiteAssignment>> assignments = new ObservableValue<>(Map.of());
    private final List<Consumer<SiteAssignment>> earlyConfirmations = new ArrayList<>();
    private final CompletableFuture<Boolean> left = new CompletableFuture<>();
    private final WorkerContext context;
    private final Runnable stopScheduler;
    private volatile @Nullable SiteCoordinator coordinator;
    private boolean leaving;

    @SuppressWarnings("FutureReturnValueIgnored") // The stage only submits a task, and the identity never fails.
    GroupMembership(WorkerContext context, SiteRegistry registry, GroupProtocol protocol, Runnable stopScheduler) {
        this.context = context;
        this.stopScheduler = stopScheduler;
        // Other sites would otherwise repeat their handshakes while this worker waits for its brokers.
        Announcer directoryAnnouncer = new Announcer(context, Service.DIRECTORY);
        FaultHandler.guardStage(registry.getIdentity()
                .thenAccept(identity -> context.scheduler().execute(() -> {
                    if (!leaving) {
                        coordinator = new SiteCoordinator(
                                context, identity, registry, protocol, directoryAnnouncer, assignments);
                        earlyConfirmations.forEach(coordinator.getMember()::confirmAssignment);
                        coordinator.getMember().joinGroup();
                    }
                })));
    }

    /** Starts a thread that joins the group once {@code registry} is loaded. */
    public static GroupMembership start(
            String site,
            WorkerInfo self,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Transport transport,
            SiteRegistry registry,
            ProblemRegistry problems,
            WarmUp warmUp) {
        KafkaEventLoop eventLoop = clients.startEventLoop("membership");
        GroupMembership membership = new GroupMembership(
                new WorkerContext(
                        site,
                        self,
                        config,
                        eventLoop,
                        transport,
                        problems,
                        warmUp::getCapacityPercent,
                        warmUp::isCopyingBacklog,
                        BrokerProber.start(eventLoop)::getReachableIds,
                        ProbeRoute.create(clients::getShardEventLoops)),
                registry,
                new BrokerGroupProtocol(eventLoop, GROUP_ID, self.address().toString()),
                eventLoop::close);
        warmUp.setKeepingUpCondition(membership::isKeepingUp);
        return membership;
    }

    @Override
    public WorkerInfo getSelf() {
        return context.self();
    }

    @Override
    public ObservableValue<Map<String, SiteAssignment>> getAssignments() {
        return assignments;
    }

    @Override
    public boolean isSiteReachable(String otherSite) {
        return coordinator != null && coordinator.isSiteReachable(otherSite);
    }

    @Override
    public void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback) {
        Consumer<SiteAssignment> onConfirmed = assignment -> executor.execute(() -> callback.accept(assignment));
        context.scheduler().execute(() -> {
            if (coordinator == null) {
                earlyConfirmations.add(onConfirmed);
            } else {
                coordinator.getMember().confirmAssignment(onConfirmed);
            }
        });
    }

    /** Returns false while this worker is much slower than its peers. */
    boolean isKeepingUp() {
        return coordinator == null || coordinator.isKeepingUp();
    }

    /** Leaves the group, so that the other workers take over at once, and stops the thread. */
    @Override
    public void close() {
        startLeaving();
        left.completeOnTimeout(false, LEAVE_TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
        stopScheduler.run();
    }

    void startLeaving() {
        context.scheduler().execute(() -> {
            if (coordinator == null) {
                left.complete(true);
            } else if (!leaving) {
                coordinator.stop(() -> left.complete(true));
            }
            leaving = true;
        });
    }
}
