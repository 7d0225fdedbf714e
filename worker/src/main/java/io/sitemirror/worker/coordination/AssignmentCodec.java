package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.ShardAssignor.Member;
import io.sitemirror.worker.proto.IndexList;
import io.sitemirror.worker.proto.ShardAssignment;
import io.sitemirror.worker.proto.WorkerIdentity;
import io.sitemirror.worker.proto.WorkerMetadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Converts assignments and member metadata to and from their Protobuf messages. */
final class AssignmentCodec {
    /** A starting worker of release 023d4171 claims the leadership with this generation. The claim is ignored. */
    private static final int UPGRADE_CLAIM_GENERATION = Integer.MAX_VALUE;

    private AssignmentCodec() {}

    static ShardAssignment encodeAssignment(SiteAssignment assignment) {
        ShardAssignment.Builder message = ShardAssignment.newBuilder().setGeneration(assignment.generation());
        assignment.workers().forEach(worker -> message.addWorkers(encodeWorker(worker)));
        ShardPools.getOwners(assignment)
                .forEach((pool, owners) -> message.putOwners(
                        pool,
                        encodeIndexes(owners.stream()
                                .map(assignment.workers()::indexOf)
                                .toList())));
        return message.build();
    }

    static SiteAssignment decodeAssignment(String site, ShardAssignment message) throws IOException {
        try {
            List<WorkerInfo> workers = message.getWorkersList().stream()
                    .map(AssignmentCodec::decodeWorker)
                    .toList();
            Map<String, List<WorkerInfo>> owners = new HashMap<>();
            message.getOwnersMap()
                    .forEach((pool, indexes) -> owners.put(
                            pool,
                            indexes.getIndexesList().stream().map(workers::get).toList()));
            return ShardPools.toAssignment(site, message.getGeneration(), workers, owners);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("Invalid assignment of site " + site + ": " + e.getMessage(), e);
        }
    }

    static byte[] encodeMember(Member member, int joinedGeneration) {
        WorkerMetadata.Builder message = WorkerMetadata.newBuilder()
                .setWorker(encodeWorker(member.worker()))
                .addAllOrigins(member.origins())
                .setAssignmentGeneration(member.generation())
                .setJoinedGeneration(joinedGeneration)
                .setCapacityPercent(member.capacityPercent())
                .setDisconnected(member.connectivityPenalty() == ConnectivityMonitor.DISCONNECTED_PENALTY)
                .setConnectivityPenalty(member.connectivityPenalty())
                .setWeightPercent(member.weightPercent())
                .putAllConfigDigests(member.configDigests());
        member.ownedShards().forEach((pool, shards) -> message.putOwnedShards(pool, encodeIndexes(shards)));
        return message.build().toByteArray();
    }

    static Member decodeMember(ByteBuffer bytes) throws IOException {
        WorkerMetadata message = WorkerMetadata.parseFrom(bytes);
        Map<String, List<Integer>> ownedShards = new HashMap<>();
        boolean starting = message.getAssignmentGeneration() == UPGRADE_CLAIM_GENERATION;
        if (!starting) {
            message.getOwnedShardsMap().forEach((pool, shards) -> ownedShards.put(pool, shards.getIndexesList()));
        }
        try {
            return new Member(
                    decodeWorker(message.getWorker()),
                    Set.copyOf(message.getOriginsList()),
                    starting ? 0 : message.getAssignmentGeneration(),
                    ownedShards,
                    message.hasCapacityPercent() ? message.getCapacityPercent() : WarmUp.FULL_CAPACITY_PERCENT,
                    message.getDisconnected()
                            ? ConnectivityMonitor.DISCONNECTED_PENALTY
                            : message.getConnectivityPenalty(),
                    message.getWeightPercent() > 0 ? message.getWeightPercent() : ShardWeight.FULL_PERCENT,
                    message.getConfigDigestsMap());
        } catch (IllegalArgumentException e) {
            throw new IOException("Invalid member metadata: " + e.getMessage(), e);
        }
    }

    private static IndexList encodeIndexes(List<Integer> indexes) {
        return IndexList.newBuilder().addAllIndexes(indexes).build();
    }

    private static WorkerIdentity encodeWorker(WorkerInfo worker) {
        return WorkerIdentity.newBuilder()
                .setAddress(worker.address().toString())
                .setIncarnation(worker.incarnation())
                .build();
    }

    private static WorkerInfo decodeWorker(WorkerIdentity message) {
        return new WorkerInfo(HostPort.parse(message.getAddress()), message.getIncarnation());
    }
}
