package io.sitemirror.worker.position;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.position.gateway.GatewayServer;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GroupStartQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes a gateway's query to the shard of its group. */
record GatewayPositions(String site, PositionMirror mirror) implements GatewayServer.Positions {
    @Override
    public GatewayAnswer.@Nullable Builder describeStart(GroupStartQuery query) {
        int shardCount = mirror.getOwners(site).size();
        int index = shardCount == 0 ? -1 : ClampedPosition.getGroupPartition(query.getGroup(), shardCount);
        return mirror.getRunningShards().stream()
                .filter(shard -> shard.id.index() == index)
                .findFirst()
                .map(shard -> shard.engine.describeStart(query))
                .orElse(null);
    }

    @Override
    public List<String> listOwnerAddresses() {
        return mirror.getOwners(site).stream()
                .map(owner -> owner.address().toString())
                .toList();
    }
}
