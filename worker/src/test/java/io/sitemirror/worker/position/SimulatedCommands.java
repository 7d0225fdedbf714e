package io.sitemirror.worker.position;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.position.query.PollingClock;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.proto.GroupCommand;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.status.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Runs the logic of the {@code positions} and {@code failover} commands in virtual time, which each call advances. */
record SimulatedCommands(AbstractMesh<?> mesh, Consumer<FailoverReport> onReport) {
    SimulatedCommands(CopyingMesh mesh) {
        this(mesh, report -> mesh.traceEvent("{}: failover reports {}", report.target(), report));
    }

    /** Returns the summary of {@code group} at {@code site}, with its positions. */
    Optional<GroupSummary> describeGroup(AbstractSite site, String group) {
        return sendRequest(site, PositionsRequest.newBuilder().setGroup(group).build()).getGroupsList().stream()
                .findFirst();
    }

    /** Does what {@code reset-offsets} does. */
    void resetOffset(AbstractSite site, String group, TopicPartition partition, long offset) {
        site.coordinator.resetOffset(group, partition, offset);
        mesh.advanceSeconds(1);
        storeReset(site, group, partition, offset);
    }

    /** Sends the command that follows the commit of {@code reset-offsets}. */
    void storeReset(AbstractSite site, String group, TopicPartition partition, long offset) {
        GroupCommand.Builder command = GroupCommand.newBuilder()
                .setGroup(group)
                .setKind(GroupCommand.Kind.RESET)
                .addOffsets(GroupCommand.Offset.newBuilder()
                        .setTopic(partition.topic())
                        .setPartition(partition.partition())
                        .setOffset(offset));
        sendRequest(
                site,
                PositionsRequest.newBuilder()
                        .setGroup(group)
                        .addCommands(command)
                        .build());
    }

    /** Returns the arguments of an operator who knows that the groups read at the target what they have read so far. */
    static MoveRequest createRequest(MoveRequest.Mode mode, String groupPattern, @Nullable String source) {
        return new MoveRequest(mode, groupPattern, source, null, Set.of(FailoverReport.State.SUBSCRIPTION_UNKNOWN));
    }

    /** Like {@link #createRequest}, for an operator who has chosen the target's position in a conflict. */
    static MoveRequest createResolution(String groupPattern, @Nullable String source) {
        return new MoveRequest(
                MoveRequest.Mode.MOVE,
                groupPattern,
                source,
                null,
                Set.of(FailoverReport.State.SUBSCRIPTION_UNKNOWN, FailoverReport.State.CONFLICT));
    }

    /** Returns whether the command exits with 0. */
    boolean runFailover(AbstractSite target, String group, Duration timeout) {
        return runFailover(target, createRequest(MoveRequest.Mode.MOVE, group, null), timeout);
    }

    boolean runFailover(AbstractSite target, MoveRequest request, Duration timeout) {
        FailoverRun run = new FailoverRun(target.name, request);
        long startMs = mesh.simulation.getCurrentTimeMillis();

        while (mesh.simulation.getCurrentTimeMillis() - startMs < timeout.toMillis()) {
            long queryMs = mesh.simulation.getCurrentTimeMillis();
            long elapsedMs = queryMs - startMs;
            PositionsResponse response = sendRequest(target, run.createRequest());
            if (run.needsSecondQuery(response)) {
                mesh.simulation.advanceTime(Duration.ofMillis(500));
                queryMs = mesh.simulation.getCurrentTimeMillis();
                response = sendRequest(target, run.createRequest());
            }
            if (response.getCompleteSitesList().contains(target.name)) {
                run.setLags(target.findLagsMs());
                FailoverReport report =
                        run.applyResponse(response, mesh.simulation.getCurrentTimeMillis() - queryMs, elapsedMs);
                onReport.accept(report);
                if (!run.hasPendingGroups()) {
                    return report.isReady();
                }
            }
            mesh.simulation.advanceTime(Duration.ofMillis(500));
        }
        return false;
    }

    /** Returns a blocking client of {@code site}. Each request advances the virtual time while its caller waits. */
    PositionsClient createClient(AbstractSite site) {
        Transport transport = new Transport() {
            @Override
            public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
                throw new UnsupportedOperationException("A command serves no " + service);
            }

            @Override
            public Connection connect(
                    String peerSite, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
                return new ClientConnection(SimulatedCommands.this, site, service, handler);
            }
        };
        return new PositionsClient(
                transport,
                site.name,
                List.of(site.workers.get(0).membership.getSelf().address()),
                new PollingClock() {
                    @Override
                    public long getMonotonicTimeMs() {
                        return Duration.ofNanos(mesh.simulation.getNanoTime()).toMillis();
                    }

                    @Override
                    public void sleep(long durationMs) {
                        mesh.simulation.advanceTime(Duration.ofMillis(durationMs));
                    }
                },
                Runnable::run);
    }

    private record ClientConnection(
            SimulatedCommands commands, AbstractSite site, Service service, ConnectionHandler handler)
            implements Connection {
        @Override
        public String getPeerSite() {
            return site.name;
        }

        @Override
        public void send(ByteBuf message) {
            try {
                if (service == Service.STATUS) {
                    handler.onMessage(Unpooled.wrappedBuffer(Json.encode(createStatus())));
                    return;
                }
                PositionsResponse response =
                        commands.sendRequest(site, PositionsRequest.parseFrom(ByteBufUtil.getBytes(message)));
                handler.onMessage(Unpooled.wrappedBuffer(MessageCompression.compress(response)));
            } catch (IOException | RuntimeException e) {
                handler.onClose(e);
            } finally {
                message.release();
            }
        }

        /** Returns the part of a site's status that an assessment reads. */
        private Map<String, Object> createStatus() {
            return Map.of(
                    "flows",
                    site.findLagsMs().entrySet().stream()
                            .map(lag -> Map.of("origin", lag.getKey(), "lag_ms", lag.getValue()))
                            .toList());
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {}
    }

    PositionsResponse sendRequest(AbstractSite local, PositionsRequest request) {
        Transport transport = mesh.network.addWorker(local.name, new HostPort("command", 1));
        Map<AbstractSite, PositionsResponse.Builder> responses = new LinkedHashMap<>();
        Set<Connection> pending = new LinkedHashSet<>();
        for (AbstractSite site : request.hasGroup() ? List.of(local) : mesh.sites) {
            if (!mesh.config.get().sites().containsKey(site.name)) {
                continue;
            }
            responses.put(site, PositionsResponse.newBuilder());
            if (request.getOmittedSitesList().contains(site.name)) {
                continue;
            }
            for (AbstractSite.Worker worker : site.workers) {
                PositionsRequest.Builder forwarded = site.equals(local)
                        ? request.toBuilder()
                        : request.toBuilder().clearResolveGroups().clearCommands();
                Connection[] connection = new Connection[1];
                connection[0] = transport.connect(
                        site.name,
                        worker.membership.getSelf().address(),
                        Service.POSITIONS,
                        mesh.simulation,
                        new ConnectionHandler() {
                            @Override
                            public void onMessage(ByteBuf message) throws IOException {
                                responses
                                        .get(site)
                                        .mergeFrom(MessageCompression.decompress(ByteBufUtil.getBytes(message)));
                                pending.remove(connection[0]);
                                connection[0].close();
                            }

                            @Override
                            public void onClose(Throwable cause) {
                                pending.remove(connection[0]);
                            }
                        });
                pending.add(connection[0]);
                connection[0].send(forwarded.setForwarded(true).build());
            }
        }
        for (int step = 0; step < 400 && !pending.isEmpty(); step++) {
            mesh.simulation.advanceTime(Duration.ofMillis(10));
        }
        pending.forEach(Connection::close);
        PositionsResponse.Builder merged = PositionsResponse.newBuilder();
        responses.forEach((site, response) -> {
            SiteAssignment assignment = site.createAssignment();
            int shardCount =
                    assignment == null ? 0 : assignment.positionOwners().size();
            merged.mergeFrom(PositionsServer.createSiteResponse(site.name, response.build(), shardCount, request));
        });
        return merged.build();
    }
}
