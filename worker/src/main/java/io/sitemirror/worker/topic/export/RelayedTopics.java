package io.sitemirror.worker.topic.export;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader learn from the copies at other sites the topics of an origin that it cannot reach, and those that an origin
 * has deleted or lost, and what their {@link FormerTopics} need. The lists use the protocol of the exports, with the names of the copies.
 */
public final class RelayedTopics {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** The end of an outage reconnects the sites one after the other. */
    private static final int MIN_UNREACHABLE_CHECK_COUNT = 2;

    /**
     * An origin topic that {@code peer} copies.
     *
     * @param unrestricted whether the peer has admitted the copy although every client of its cluster may read it
     * @param deleted whether the peer has seen the origin stop exporting the topic
     * @param adopted whether the origin is lost, and the peer's copy has had adopted records
     */
    public record RelayedTopic(
            OriginTopic origin, String peer, boolean unrestricted, boolean deleted, boolean adopted) {
        public RelayedTopic(OriginTopic origin, String peer, boolean unrestricted, boolean deleted) {
            this(origin, peer, unrestricted, deleted, false);
        }

        public RelayedTopic(OriginTopic origin, String peer, boolean unrestricted) {
            this(origin, peer, unrestricted, false);
        }
    }

    private final Map<String, Integer> unreachableCheckCounts = new HashMap<>();
    private final String site;
    private final Supplier<MirrorConfig> config;
    private final ExportSubscriptions origins;
    private final ExportPublisher publisher;
    private final ExportSubscriptions peers;
    private volatile Set<String> unreachableOrigins = Set.of();
    private volatile Set<String> connectedPeers = Set.of();

    /** Any thread may call the constructor. {@code origins} and {@code onChange} belong to {@code scheduler}. */
    public RelayedTopics(
            String site,
            Supplier<MirrorConfig> config,
            Transport transport,
            Scheduler scheduler,
            ExportSubscriptions origins,
            Runnable onChange) {
        this.site = site;
        this.config = config;
        this.origins = origins;
        publisher = new ExportPublisher(transport, Service.COPIED_TOPICS, scheduler);
        peers = new ExportSubscriptions(transport, Service.COPIED_TOPICS, scheduler, onChange);
        scheduler.execute(() -> scheduler.scheduleRepeatedly(CHECK_INTERVAL, this::updateSubscriptions));
    }

    /**
     * Offers each site the copies in {@code catalog} that the configuration also copies to it.
     *
     * @param formerTopics by the copy's name
     */
    public void publishCopies(TopicCatalog catalog, Map<String, FormerTopics> formerTopics, AclPolicy localPolicy) {
        MirrorConfig current = config.get();
        publisher.publishExports(target -> {
            Map<String, OriginTopic> topics = new HashMap<>();
            for (RemoteTopic copy : catalog.remoteTopics().values()) {
                OriginTopic origin = copy.origin();
                boolean originLost = current.lostSites().contains(origin.site());
                // No other list names a lost site's topic. Without an authorizer here, its entry would mean that all
                // may read it.
                if ((!copy.aclsMissing() || (originLost && localPolicy != AclPolicy.NO_AUTHORIZER))
                        && !origin.site().equals(target)
                        && TopicNames.isServedTo(current, target, origin)) {
                    topics.put(copy.name(), renameToCopy(annotateOrigin(copy, originLost)));
                }
            }
            List<OriginTopic> uncopiedTopics = origins.getExports().values().stream()
                    .flatMap(exports -> exports.getExpectedTopics().stream())
                    .filter(origin -> !origin.site().equals(target) && TopicNames.isServedTo(current, target, origin))
                    .map(this::renameToCopy)
                    .filter(expected -> !expected.equals(topics.get(expected.name())))
                    .toList();
            formerTopics.forEach((name, former) -> topics.computeIfPresent(
                    name, (unused, copy) -> copy.withConfigs(former.addToConfigs(copy.configs()))));
            return SiteExports.createTopicList(topics, uncopiedTopics, localPolicy);
        });
    }

    /** Returns the topics of the unreachable origins and the deleted ones of all, once for each peer that copies them. Thread-safe. */
    public List<RelayedTopic> listTopics() {
        Set<String> unreachableSites = unreachableOrigins;
        Collection<String> allSites = config.get().getOrigins(site);
        List<RelayedTopic> topics = new ArrayList<>();
        peers.getExports()
                .forEach((peer, copies) -> copies.topics().forEach((name, copy) -> {
                    for (String originSite : isDeleted(copy) ? allSites : unreachableSites) {
                        OriginTopic origin = renameToOrigin(originSite, copy);
                        if (origin != null) {
                            topics.add(new RelayedTopic(
                                    origin,
                                    peer,
                                    copies.aclPolicy() == AclPolicy.NO_AUTHORIZER,
                                    isDeleted(copy),
                                    copy.configs().containsKey(CopyConfigs.ADOPTED_ANNOTATION)));
                        }
                    }
                }));
        return topics;
    }

    /** Returns, by the copy's name, what all peers hold of former topics, whether or not the origin is reachable. Thread-safe. */
    public Map<String, FormerTopics> getFormerTopics() {
        Map<String, FormerTopics> result = new HashMap<>();
        peers.getExports()
                .values()
                .forEach(copies -> copies.topics().forEach((name, copy) -> {
                    FormerTopics former = FormerTopics.fromConfigs(copy.configs());
                    if (isDeleted(copy)) {
                        // The origin's last list may predate both an expansion and the deletion.
                        former = former.mergeWith(new FormerTopics(copy.partitionCount(), Map.of()));
                    }
                    if (!former.equals(FormerTopics.NONE)) {
                        result.merge(name, former, FormerTopics::mergeWith);
                    }
                }));
        return result;
    }

    /** Returns the sites whose copies of a lost origin {@link #listTopics} does not have yet. Thread-safe. */
    public List<String> listAwaitedPeers() {
        Set<String> lostSites = Set.copyOf(config.get().lostSites());
        return origins.getExports().entrySet().stream()
                .filter(exports -> !lostSites.isEmpty()
                        && exports.getValue().aclPolicy() != AclPolicy.UNKNOWN
                        && !(unreachableOrigins.containsAll(lostSites)
                                && peers.getExports().containsKey(exports.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Returns the topics of each unreachable origin according to a peer that receives its whole list. That list is as
     * recent as the peer's copies. Thread-safe.
     */
    public Map<String, SiteExports> getRelayedExports() {
        Map<String, SiteExports> result = new HashMap<>();

        if (config.get().flows() != null) {
            return result;
        }
        peers.getExports().forEach((peer, copies) -> {
            for (String originSite : connectedPeers.contains(peer) ? unreachableOrigins : Set.<String>of()) {
                Map<String, OriginTopic> topics = new HashMap<>();
                copies.getExpectedTopics().stream()
                        .filter(copy -> !isDeleted(copy))
                        .map(copy -> renameToOrigin(originSite, copy))
                        .filter(Objects::nonNull)
                        .forEach(topic -> topics.put(topic.name(), topic));
                result.put(originSite, new SiteExports(topics, Set.of(), false));
            }
        });
        return result;
    }

    private static OriginTopic annotateOrigin(RemoteTopic copy, boolean originLost) {
        OriginTopic origin = copy.origin();
        if (originLost ? copy.adoptedPrefixes().isEmpty() : copy.exported()) {
            return origin;
        }
        String name = originLost ? CopyConfigs.ADOPTED_ANNOTATION : CopyConfigs.DELETED_ANNOTATION;
        return origin.withConfigs(CopyConfigs.addAnnotation(origin.configs(), name, "true"));
    }

    private static boolean isDeleted(OriginTopic copy) {
        return copy.configs().containsKey(CopyConfigs.DELETED_ANNOTATION);
    }

    private OriginTopic renameToCopy(OriginTopic origin) {
        return new OriginTopic(
                site,
                OriginPartition.getRemoteTopicName(origin.site(), origin.name()),
                origin.topicId(),
                origin.partitionCount(),
                origin.configs());
    }

    /** Returns null unless {@code copy} has the prefix of {@code originSite}. */
    private static @Nullable OriginTopic renameToOrigin(String originSite, OriginTopic copy) {
        String prefix = OriginPartition.getRemoteTopicName(originSite, "");
        return copy.name().startsWith(prefix) && copy.name().length() > prefix.length()
                ? new OriginTopic(
                        originSite,
                        copy.name().substring(prefix.length()),
                        copy.topicId(),
                        copy.partitionCount(),
                        CopyConfigs.removePeerAnnotations(copy.configs()))
                : null;
    }

    /** Ends the subscriptions. {@code origins} must have ended its own. */
    public void close() {
        peers.setLeaders(Map.of());
    }

    private void updateSubscriptions() {
        Map<String, WorkerInfo> connectedLeaders = origins.getConnectedLeaders();
        Set<String> otherSites = new HashSet<>(
                connectedLeaders.isEmpty() ? List.of() : config.get().getOrigins(site));
        otherSites.removeAll(connectedLeaders.keySet());
        unreachableCheckCounts.keySet().retainAll(otherSites);
        otherSites.removeIf(
                origin -> unreachableCheckCounts.merge(origin, 1, Integer::sum) <= MIN_UNREACHABLE_CHECK_COUNT);
        unreachableOrigins = Set.copyOf(otherSites);
        // Release 023d4171 reports no policy, and would reject the connection.
        Map<String, SiteExports> exports = origins.getExports();
        connectedLeaders
                .keySet()
                .removeIf(peer -> exports.getOrDefault(peer, SiteExports.EMPTY).aclPolicy() == AclPolicy.UNKNOWN);
        peers.setLeaders(connectedLeaders);
        connectedPeers = peers.getConnectedLeaders().keySet();
    }
}
