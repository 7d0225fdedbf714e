package io.sitemirror.worker.position;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.LinearPatterns;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.query.GroupMatcher;
import io.sitemirror.worker.position.query.GroupPage;
import io.sitemirror.worker.position.query.QueryCircuitBreaker;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.shell.ShardEngine;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.proto.GroupCommand;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.proto.SiteGroups;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Serves {@link Service#POSITIONS}. Other sites get only the activity and subscriptions of exported groups. */
final class PositionsServer implements Requests.Handler {
    /** Adds to the summaries for another site what the shards' engines do not know. */
    @FunctionalInterface
    interface SourceInspector {
        CompletableFuture<PositionsResponse> inspectGroups(
                String target, PositionsResponse response, Function<String, List<GroupSummary.Position>> listPositions);
    }

    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration MATCH_TIMEOUT = Duration.ofSeconds(2);
    private static final int SLICE_GROUP_COUNT = 100;
    private static final String TOO_LARGE =
            "The report exceeds the message size limit; use a pattern that matches fewer groups.";

    private final QueryCircuitBreaker<HostPort> circuitBreaker = new QueryCircuitBreaker<>();
    private final GroupMatcher matcher = new GroupMatcher(MATCH_TIMEOUT);
    private final Map<String, Integer> copyEndQueryCounts = new HashMap<>();
    private final String site;
    private final PositionMirror mirror;
    private final ShardContext context;
    private final Transport transport;
    private final ObservableValue<MirrorConfig> config;
    private final ObservableValue<TopicCatalog> catalog;
    private SourceInspector sourceInspector =
            (target, response, listPositions) -> CompletableFuture.completedFuture(response);

    PositionsServer(
            String site,
            PositionMirror mirror,
            ShardContext context,
            Transport transport,
            ObservableValue<MirrorConfig> config,
            ObservableValue<TopicCatalog> catalog) {
        this.site = site;
        this.mirror = mirror;
        this.context = context;
        this.transport = transport;
        this.config = config;
        this.catalog = catalog;
    }

    void setSourceInspector(SourceInspector inspector) {
        sourceInspector = inspector;
    }

    @Override
    public CompletableFuture<byte[]> handle(String peerSite, byte[] requestBytes) throws IOException {
        PositionsRequest request = PositionsRequest.parseFrom(requestBytes);
        if (!peerSite.equals(site)
                && (!request.getForwarded() || request.getResolveGroupsCount() + request.getCommandsCount() > 0)) {
            return CompletableFuture.completedFuture(encodeError(
                    "This worker belongs to site " + site + ", but the command's certificate names " + peerSite + "."));
        }
        if (request.getRecreatedCopiesCount() > 0 && peerSite.equals(site)) {
            return CompletableFuture.completedFuture(encodeResponse(describeRefills(request)));
        }
        if (request.getEndedEpochs() && peerSite.equals(site)) {
            return CompletableFuture.completedFuture(encodeResponse(PositionsResponse.newBuilder()
                    .addAllEndedEpochs(context.offsets().listEndedEpochs())
                    .build()));
        }
        if (request.getAdoptedRecordsCount() > 0) {
            return describeAdoptedRecords(peerSite, request.getAdoptedRecordsList());
        }
        if (request.getCopyEndsCount() > 0) {
            return request.getCopyEndOrigin().isEmpty()
                    ? verifyCopyEnds(peerSite, request.getCopyEndsList())
                    : compareCopyEnds(peerSite, request.getCopyEndOrigin(), request.getCopyEndsList());
        }
        try {
            // An invalid pattern is refused here, because a later slice could not report it.
            LinearPatterns.compilePattern(request.getTopicPattern());
            return (request.getForwarded() ? inspectGroups(peerSite, request) : forwardRequest(request))
                    .thenApply(PositionsServer::encodeResponse);
        } catch (PatternSyntaxException e) {
            return CompletableFuture.completedFuture(
                    encodeError("Invalid pattern '" + e.getPattern() + "': " + e.getDescription()));
        }
    }

    private CompletableFuture<byte[]> verifyCopyEnds(String peerSite, List<CopyEnd> ends) {
        List<CopyEnd> exportedEnds = ends.stream()
                .filter(end -> catalog.get().exportedTopics().containsKey(end.getTopic())
                        && config.get().hasFlow(site, peerSite, end.getTopic()))
                .toList();
        return CopyEndVerifier.verifyEnds(context.scheduler(), context.logs(), exportedEnds)
                .thenApply(verdicts -> encodeResponse(
                        PositionsResponse.newBuilder().addAllCopyEnds(verdicts).build()));
    }

    private CompletableFuture<byte[]> describeAdoptedRecords(String peerSite, List<AdoptedRecord> queries) {
        List<AdoptedRecord> exportedQueries = queries.stream()
                .filter(query -> catalog.get().exportedTopics().containsKey(query.getTopic())
                        && config.get().hasFlow(site, peerSite, query.getTopic()))
                .filter(query -> query.getPartition() >= 0 && query.getOffset() >= 0)
                .limit(AdoptedRecordReader.MAX_QUERY_COUNT)
                .toList();
        return AdoptedRecordReader.describeRecords(context.scheduler(), context.logs(), exportedQueries)
                .thenApply(answers -> encodeResponse(PositionsResponse.newBuilder()
                        .addAllAdoptedRecords(answers)
                        .build()));
    }

    /** Confirms the ends that a local copy continues. It refutes none, because that copy may be behind or compacted. */
    private CompletableFuture<byte[]> compareCopyEnds(String peerSite, String originSite, List<CopyEnd> ends) {
        Map<CopyEnd, CopyEnd> endsByLocalEnd = new LinkedHashMap<>();
        for (CopyEnd end : ends) {
            String name = OriginPartition.getRemoteTopicName(originSite, end.getTopic());
            RemoteTopic copy = catalog.get().remoteTopics().get(name);
            if (copy == null
                    || Integer.compareUnsigned(end.getPartition(), copy.partitionCount()) >= 0
                    || !config.get().hasFlow(originSite, peerSite, end.getTopic())) {
                continue;
            }
            long offset = context.offsets().findContinuedRecord(new TopicPartition(name, end.getPartition()), end);
            if (offset >= 0) {
                CopyEnd confirmed = end.toBuilder().setRetained(true).build();
                endsByLocalEnd.put(
                        confirmed.toBuilder()
                                .setTopic(name)
                                .setTopicId(TopicIds.toProto(copy.topicId()))
                                .setLastRecordOffset(offset)
                                .build(),
                        confirmed);
            }
        }
        return CopyEndVerifier.compareLastRecords(context.scheduler(), context.logs(), endsByLocalEnd.keySet())
                .thenApply(verdicts -> encodeResponse(PositionsResponse.newBuilder()
                        .addAllCopyEnds(verdicts.stream()
                                .filter(CopyEnd::getRetained)
                                .map(endsByLocalEnd::get)
                                .toList())
                        .build()));
    }

    private PositionsResponse describeRefills(PositionsRequest request) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder();
        for (PositionShard shard : mirror.getRunningShards()) {
            shard.engine.describeRefills(request.getRecreatedCopiesMap(), response);
        }
        return response.build();
    }

    private CompletableFuture<PositionsResponse> inspectGroups(String peerSite, PositionsRequest request) {
        List<CompletableFuture<String>> refusals = applyCommands(request);
        if (request.hasGroup()) {
            CompletableFuture<String> result =
                    refusals.isEmpty() ? CompletableFuture.completedFuture("") : refusals.get(0);
            return result.thenApply(refusal -> describeGroup(peerSite, request)
                    .setError(refusal)
                    .setCommandsStored(!refusals.isEmpty() && refusal.isEmpty())
                    .build());
        }
        CompletableFuture<PositionsResponse> response = describeGroups(peerSite, request);
        return peerSite.equals(site)
                ? response
                : response.thenCompose(groups -> {
                    List<PositionShard> shards = mirror.getRunningShards();
                    return sourceInspector.inspectGroups(peerSite, groups, group -> listPositions(shards, group));
                });
    }

    /** Returns the result of each shard of this worker that the commands of {@code request} concern. */
    private List<CompletableFuture<String>> applyCommands(PositionsRequest request) {
        int shardCount = Math.max(1, mirror.getOwners(site).size());
        Map<Integer, List<GroupCommand>> commandsByShard = request.getCommandsList().stream()
                .collect(Collectors.groupingBy(
                        command -> ClampedPosition.getGroupPartition(command.getGroup(), shardCount)));
        List<CompletableFuture<String>> results = new ArrayList<>();
        for (PositionShard shard : mirror.getRunningShards()) {
            List<GroupCommand> commands = commandsByShard.get(shard.id.index());
            if (commands != null) {
                results.add(shard.engine.applyCommands(commands, request.getTopicPattern()));
            }
        }
        return results;
    }

    private static List<GroupSummary.Position> listPositions(List<PositionShard> shards, String group) {
        for (PositionShard shard : shards) {
            if (shard.engine.getGroupNames().contains(group)) {
                return shard.engine.listOffsetsInCopies(group);
            }
        }
        return List.of();
    }

    private PositionsResponse.Builder describeGroup(String peerSite, PositionsRequest request) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder();
        ShardEngine.GroupQuery query =
                new ShardEngine.GroupQuery(peerSite, request, request.getGroup()::equals, catalog.get());
        mirror.getRunningShards().forEach(shard -> describeShard(shard, query, response));
        return response;
    }

    private CompletableFuture<PositionsResponse> describeGroups(String peerSite, PositionsRequest request) {
        GroupPage page = GroupPage.of(request);
        Supplier<List<String>> names = () -> mirror.getRunningShards().stream()
                .flatMap(shard -> shard.engine.getGroupNames().stream())
                .filter(page::contains)
                .toList();
        GroupPage.Selection selection = page.selectGroups(request.getGroupPattern(), matcher, names);
        int requiredPageCount = selection.requiredCount();
        PositionsResponse.Builder response = PositionsResponse.newBuilder()
                .addAllRequiredPageCounts(requiredPageCount == 0 ? List.of() : List.of(requiredPageCount));
        return describeShards(
                List.copyOf(mirror.getRunningShards()).iterator(),
                new ShardEngine.GroupQuery(
                        peerSite,
                        request,
                        group -> requiredPageCount == 0
                                && page.contains(group)
                                && selection.selector().test(group),
                        catalog.get()),
                response,
                context.scheduler().getNanoTime() + FORWARD_TIMEOUT.toNanos());
    }

    /** Lets the thread translate positions between the slices. A shard that stops meanwhile leaves the site incomplete. The work ends at {@code deadlineNanos}, because the requester no longer waits, and may have repeated its request. */
    private CompletableFuture<PositionsResponse> describeShards(
            Iterator<PositionShard> shards,
            ShardEngine.GroupQuery query,
            PositionsResponse.Builder response,
            long deadlineNanos) {
        if (context.scheduler().getNanoTime() - deadlineNanos > 0) {
            return CompletableFuture.completedFuture(PositionsResponse.getDefaultInstance());
        }
        int endCount = response.getGroupsCount() + SLICE_GROUP_COUNT;
        List<PositionShard> runningShards = mirror.getRunningShards();
        while (shards.hasNext() && response.getGroupsCount() < endCount) {
            PositionShard shard = shards.next();
            if (runningShards.contains(shard)) {
                describeShard(shard, query, response);
            }
        }
        return shards.hasNext()
                ? CompletableFuture.completedFuture(response)
                        .thenComposeAsync(
                                unused -> describeShards(shards, query, response, deadlineNanos), context.scheduler())
                : CompletableFuture.completedFuture(response.build());
    }

    private static void describeShard(
            PositionShard shard, ShardEngine.GroupQuery query, PositionsResponse.Builder response) {
        response.addShards(shard.id.index());
        shard.engine.describeGroups(query, response);
    }

    private CompletableFuture<PositionsResponse> forwardRequest(PositionsRequest request) {
        circuitBreaker.retainAddresses(config.get().sites().keySet().stream()
                .flatMap(name -> mirror.getOwners(name).stream())
                .map(WorkerInfo::address)
                .collect(Collectors.toSet()));
        return mergeResponses((request.hasGroup() ? Stream.of(site) : config.get().sites().keySet().stream())
                .map(name -> querySite(name, request)));
    }

    /** Asks up to two of {@code peers} about the leader changes that this worker may have missed. */
    void fetchEndedEpochs(List<WorkerInfo> peers) {
        byte[] request = PositionsRequest.newBuilder()
                .setForwarded(true)
                .setEndedEpochs(true)
                .build()
                .toByteArray();
        peers.stream()
                .map(WorkerInfo::address)
                .distinct()
                .limit(2)
                .forEach(address -> FaultHandler.guardStage(decodeResponse(sendLocalRequest(address, request))
                        .thenAcceptAsync(
                                response -> context.offsets().mergeEndedEpochs(response.getEndedEpochsList()),
                                context.scheduler())));
    }

    /** Returns the verdicts of {@code originSite} or, if it gives none, those of the first other site that does. */
    CompletableFuture<List<CopyEnd>> queryCopyEnds(String originSite, List<CopyEnd> ends) {
        PositionsRequest request = PositionsRequest.newBuilder()
                .setForwarded(true)
                .addAllCopyEnds(ends)
                .build();
        // A release without verdicts takes the request for a query of groups, and lists its shards.
        CompletableFuture<List<CopyEnd>> result = queryWorker(originSite, request)
                .thenApply(response -> response.getShardsCount() == 0
                        ? response.getCopyEndsList()
                        : ends.stream()
                                .map(end -> end.toBuilder().setUnsupported(true).build())
                                .toList());
        for (String otherSite : config.get().getOtherSites(site)) {
            List<CopyEnd> sharedEnds = ends.stream()
                    .filter(end -> !otherSite.equals(originSite)
                            && config.get().hasFlow(originSite, otherSite, end.getTopic()))
                    .toList();
            result = result.thenComposeAsync(
                    verdicts -> verdicts.isEmpty() && !sharedEnds.isEmpty()
                            ? queryWorker(
                                            otherSite,
                                            request.toBuilder()
                                                    .clearCopyEnds()
                                                    .addAllCopyEnds(sharedEnds)
                                                    .setCopyEndOrigin(originSite)
                                                    .build())
                                    .thenApply(PositionsResponse::getCopyEndsList)
                            : CompletableFuture.completedFuture(verdicts),
                    context.scheduler());
        }
        return result;
    }

    /** Asks one worker of {@code peerSite}. The workers take turns. */
    CompletableFuture<PositionsResponse> queryWorker(String peerSite, PositionsRequest request) {
        List<HostPort> addresses = mirror.getOwners(peerSite).stream()
                .map(WorkerInfo::address)
                .distinct()
                .toList();
        if (addresses.isEmpty()) {
            return CompletableFuture.completedFuture(PositionsResponse.getDefaultInstance());
        }
        HostPort address =
                addresses.get(Math.floorMod(copyEndQueryCounts.merge(peerSite, 1, Integer::sum), addresses.size()));
        return decodeResponse(Requests.send(
                context.scheduler(),
                transport,
                peerSite,
                address,
                Service.POSITIONS,
                request.toByteArray(),
                FORWARD_TIMEOUT));
    }

    /** Queries the local position owners on the scheduler's thread, which only small responses may occupy. */
    CompletableFuture<PositionsResponse> queryLocalOwners(PositionsRequest request) {
        return querySite(site, request, this::sendLocalRequest);
    }

    private CompletableFuture<byte[]> sendLocalRequest(HostPort address, byte[] request) {
        return Requests.send(
                context.scheduler(), transport, site, address, Service.POSITIONS, request, FORWARD_TIMEOUT);
    }

    private CompletableFuture<PositionsResponse> querySite(String name, PositionsRequest request) {
        return querySite(
                name,
                request,
                (address, bytes) -> circuitBreaker.sendQuery(
                        address,
                        () -> Requests.send(transport, name, address, Service.POSITIONS, bytes, FORWARD_TIMEOUT)));
    }

    private CompletableFuture<PositionsResponse> querySite(
            String name,
            PositionsRequest request,
            BiFunction<HostPort, byte[], CompletableFuture<byte[]>> sendRequest) {
        PositionsRequest.Builder forwarded = request.toBuilder().setForwarded(true);
        byte[] bytes = (name.equals(site)
                        ? forwarded
                        : forwarded.clearResolveGroups().clearCommands())
                .build()
                .toByteArray();
        List<WorkerInfo> owners = request.getOmittedSitesList().contains(name) ? List.of() : mirror.getOwners(name);
        return mergeResponses(owners.stream()
                        .map(WorkerInfo::address)
                        .distinct()
                        .map(address -> decodeResponse(sendRequest.apply(address, bytes))))
                .thenApply(merged -> createSiteResponse(name, merged, owners.size(), request));
    }

    /** Returns what a command learns from the {@code merged} responses of the workers of site {@code name}. */
    static PositionsResponse createSiteResponse(
            String name, PositionsResponse merged, int shardCount, PositionsRequest request) {
        boolean complete = shardCount > 0 && coversRequest(Set.copyOf(merged.getShardsList()), shardCount, request);
        return PositionsResponse.newBuilder()
                .addSites(name)
                .addAllCompleteSites(complete ? List.of(name) : List.of())
                .addAllCoveredGroups(
                        complete || shardCount == 0 ? List.of() : findCoveredGroups(name, merged, shardCount, request))
                .setError(merged.getError())
                .setCommandsStored(merged.getCommandsStored())
                .addAllRequiredPageCounts(merged.getRequiredPageCountsList())
                .addAllCopyReaders(merged.getCopyReadersList().stream()
                        .filter(readers -> readers.getSite().equals(name)
                                && merged.getCopyReadersCount() == merged.getShardsCount())
                        .toList())
                .addAllGroups(merged.getGroupsList().stream()
                        .filter(group -> group.getSite().equals(name))
                        .toList())
                .build();
    }

    /** The start gates of several groups share a request, so a shard without a worker must affect only its own. */
    private static List<SiteGroups> findCoveredGroups(
            String name, PositionsResponse merged, int shardCount, PositionsRequest request) {
        List<String> groups = GroupMatcher.listNamedGroups(request.getGroupPattern()).stream()
                .filter(group -> request.hasGroupPattern()
                        && merged.getShardsList().contains(ClampedPosition.getGroupPartition(group, shardCount)))
                .toList();
        return groups.isEmpty()
                ? List.of()
                : List.of(SiteGroups.newBuilder()
                        .setSite(name)
                        .addAllGroups(groups)
                        .build());
    }

    /** Returns whether {@code shards} hold every group that {@code request} can select. */
    private static boolean coversRequest(Set<Integer> shards, int shardCount, PositionsRequest request) {
        Predicate<String> isCovered = group -> shards.contains(ClampedPosition.getGroupPartition(group, shardCount));
        return shards.size() == shardCount
                || (request.hasGroup()
                        ? isCovered.test(request.getGroup())
                        : GroupMatcher.parseGroupIds(request.getGroupPattern())
                                .filter(groupIds -> groupIds.stream().allMatch(isCovered))
                                .isPresent());
    }

    /** Returns an empty response for a worker that does not answer, which leaves its site incomplete. */
    private static CompletableFuture<PositionsResponse> decodeResponse(CompletableFuture<byte[]> response) {
        return response.thenApply(bytes -> {
                    try {
                        return PositionsResponse.parseFrom(MessageCompression.decompress(bytes));
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                })
                .exceptionally(failure -> PositionsResponse.getDefaultInstance());
    }

    private static CompletableFuture<PositionsResponse> mergeResponses(
            Stream<CompletableFuture<PositionsResponse>> responses) {
        return responses.reduce(
                CompletableFuture.completedFuture(PositionsResponse.getDefaultInstance()),
                (left, right) -> left.thenCombine(
                        right,
                        (first, second) -> first.toBuilder().mergeFrom(second).build()));
    }

    private static byte[] encodeResponse(PositionsResponse response) {
        byte[] bytes = MessageCompression.compress(response);
        return bytes.length > Connection.MAX_MESSAGE_SIZE
                        || response.getSerializedSize() > MessageCompression.MAX_DECOMPRESSED_SIZE
                ? encodeError(TOO_LARGE)
                : bytes;
    }

    private static byte[] encodeError(String error) {
        return MessageCompression.compress(
                PositionsResponse.newBuilder().setError(error).build());
    }
}
