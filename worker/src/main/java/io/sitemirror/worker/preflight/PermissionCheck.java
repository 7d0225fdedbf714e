package io.sitemirror.worker.preflight;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorMakerConnector;
import io.sitemirror.worker.config.NameFilter;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.config.Risk;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.query.GroupMatcher;
import io.sitemirror.worker.topic.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.resource.Resource;

/** Checks the principal's ACLs through authorized operations and probes, which change only an unused transactional ID. */
final class PermissionCheck {

    private static final String OFFSETS_TOPIC = GroupRecord.TOPIC;
    private static final String PROBE_NAME = "permission-check";
    private static final int FENCE_TIMEOUT_MS = 10_000;
    private static final int MAX_DESCRIBE_ATTEMPT_COUNT = 10;
    private static final long DESCRIBE_BACKOFF_MS = 200;

    private final Map<String, List<String>> resourcesByMissingPermission = new TreeMap<>();
    private final Admin admin;
    private final SiteTopics topics;

    PermissionCheck(Admin admin, SiteTopics topics) {
        this.admin = admin;
        this.topics = topics;
    }

    void run(Findings findings) throws ExecutionException, InterruptedException {
        requireOperations(topics.getOriginTopics(), AclOperation.READ, AclOperation.DESCRIBE_CONFIGS);

        requireOperations(findTopics(OFFSETS_TOPIC), AclOperation.READ);
        requireOwnership(TopicNames.INTERNAL_PREFIX);
        for (String origin : topics.config().getOrigins(topics.site())) {
            String prefix = OriginPartition.getRemoteTopicName(origin, "");
            requireOwnership(prefix);
            requireOperations(findTopics(prefix), AclOperation.DELETE);
            if (topics.config().migration().adoptTopics()
                    && !topics.config().lostSites().contains(origin)
                    && !findTopics(prefix).isEmpty()) {
                requireMirrorMakerProgress(origin);
            }
        }
        requireAuthorized(admin.describeTopics(List.of(OFFSETS_TOPIC)).allTopicNames(), "READ on topic", OFFSETS_TOPIC);
        requireAuthorized(
                admin.fenceProducers(
                                List.of(TopicNames.INTERNAL_PREFIX + PROBE_NAME),
                                new FenceProducersOptions().timeoutMs(FENCE_TIMEOUT_MS))
                        .all(),
                "WRITE on transactional ID prefix",
                TopicNames.INTERNAL_PREFIX);
        requireAuthorized(
                probeGroupRead(TopicNames.INTERNAL_PREFIX + PROBE_NAME),
                "READ on group prefix",
                TopicNames.INTERNAL_PREFIX);
        requireMirroredGroups(findings);
        requireClusterAlter(findings);
        if (resourcesByMissingPermission.isEmpty() && findTopics(OFFSETS_TOPIC).isEmpty() && isOffsetsTopicAbsent()) {
            findings.addFailure(
                    OFFSETS_TOPIC,
                    "The cluster serves groups but hides this topic, as some managed services do. Workers copy nothing without it.",
                    "Use a cluster whose " + OFFSETS_TOPIC + " the workers may read.");
        } else if (resourcesByMissingPermission.isEmpty()) {
            findings.addSuccess(
                    "permissions",
                    "No ACL is missing on the " + topics.topics().size()
                            + " visible topics, groups or transactional IDs. Each pattern of groups.include is tested with sample IDs, and absent topics only for Create.");
        }
        resourcesByMissingPermission.forEach((permission, resources) -> findings.addFailure(
                "permissions",
                "The Kafka principal lacks " + permission + " " + Findings.summarizeNames(resources),
                "Grant it; docs/security.md lists the required ACLs."));
    }

    /** The group probes have made a new cluster create it, which another broker learns within moments. */
    private boolean isOffsetsTopicAbsent() throws ExecutionException, InterruptedException {
        for (int attempt = 0; attempt < MAX_DESCRIBE_ATTEMPT_COUNT; attempt++) {
            if (SiteTopics.findError(
                            admin.describeTopics(List.of(OFFSETS_TOPIC)).allTopicNames())
                    .isEmpty()) {
                return false;
            }
            Thread.sleep(DESCRIBE_BACKOFF_MS);
        }
        return true;
    }

    private List<TopicDescription> findTopics(String prefix) {
        return topics.topics().stream()
                .filter(topic -> topic.name().startsWith(prefix))
                .toList();
    }

    private void requireOperations(List<TopicDescription> requiredTopics, AclOperation... operations) {
        for (AclOperation operation : operations) {
            requiredTopics.stream()
                    .filter(topic -> topic.authorizedOperations() != null
                            && !topic.authorizedOperations().contains(operation))
                    .forEach(topic -> addMissingPermission(operation + " on topic", topic.name()));
        }
    }

    private void requireOwnership(String prefix) throws ExecutionException, InterruptedException {
        requireOperations(
                findTopics(prefix),
                AclOperation.READ,
                AclOperation.WRITE,
                AclOperation.ALTER,
                AclOperation.ALTER_CONFIGS);
        requireAuthorized(
                admin.createTopics(
                                List.of(new NewTopic(prefix + PROBE_NAME, 1, (short) 1)),
                                new CreateTopicsOptions().validateOnly(true))
                        .all(),
                "CREATE on topic prefix",
                prefix);
    }

    private void requireMirroredGroups(Findings findings) throws ExecutionException, InterruptedException {
        NameFilter groups = topics.config().groups();
        for (NamePattern pattern : groups.include()) {
            List<String> groupIds = createSampleIds(pattern).stream()
                    .filter(groups::isIncluded)
                    .sorted()
                    .toList();
            for (String groupId : groupIds) {
                requireAuthorized(probeGroupRead(groupId), "READ on group", groupId.replace(PROBE_NAME, "*"));
            }
            if (groupIds.isEmpty()) {
                findings.addWarning(
                        "permissions",
                        "READ on the groups that match '" + pattern
                                + "' is not tested, because no sample ID can be derived from that pattern.",
                        "If the cluster has an authorizer, compare the principal's group ACLs with the pattern.");
            }
        }
    }

    /** Returns a group ID per alternative, if {@code pattern} has only literal text, dots, {@code .*} and {@code .+}. */
    private static Set<String> createSampleIds(NamePattern pattern) {
        String unescapedDot = "(?<![\\\\\\[])\\.";
        return GroupMatcher.parseGroupIds(pattern.toString()
                        .replaceAll(unescapedDot + "[*+]", PROBE_NAME)
                        .replaceAll(unescapedDot, "[.]"))
                .orElse(Set.of());
    }

    /** Removing an unknown member needs Read, and changes nothing. */
    private KafkaFuture<Void> probeGroupRead(String groupId) {
        return admin.removeMembersFromConsumerGroup(
                        groupId,
                        new RemoveMembersFromConsumerGroupOptions(
                                List.of(new MemberToRemove(TopicNames.INTERNAL_PREFIX + PROBE_NAME))))
                .all();
    }

    /** Alter implies the Describe that ACL sync also needs. A cluster without an authorizer allows it. */
    private void requireClusterAlter(Findings findings) throws ExecutionException, InterruptedException {
        Set<AclOperation> operations = admin.describeCluster(
                        new DescribeClusterOptions().includeAuthorizedOperations(true))
                .authorizedOperations()
                .get();
        if (operations == null || operations.contains(AclOperation.ALTER)) {
            return;
        }
        if (topics.config().replication().syncAcls()) {
            addMissingPermission("ALTER on cluster", Resource.CLUSTER_NAME);
        } else {
            findings.addRisk(
                    Risk.READABLE_COPIES,
                    topics.config(),
                    "readers of copies",
                    "The workers cannot deny a principal that an origin revokes, so it can still read the records that a copy has by then.",
                    "Grant the workers Alter on the cluster.");
        }
    }

    private void requireMirrorMakerProgress(String origin) throws ExecutionException, InterruptedException {
        MirrorMakerConnector connector = topics.config().migration().getConnector(origin, topics.site());
        String topic = connector.offsetTopic();
        String group = connector.group();
        requireOperations(findTopics(topic), AclOperation.READ);
        requireAuthorized(admin.describeTopics(List.of(topic)).allTopicNames(), "READ on topic", topic);
        requireAuthorized(admin.listConsumerGroupOffsets(group).all(), "DESCRIBE on group", group);
    }

    private void requireAuthorized(KafkaFuture<?> probe, String permission, String resource)
            throws ExecutionException, InterruptedException {
        if (SiteTopics.findError(probe)
                .filter(AuthorizationException.class::isInstance)
                .isPresent()) {
            addMissingPermission(permission, resource);
        }
    }

    private void addMissingPermission(String permission, String resource) {
        resourcesByMissingPermission
                .computeIfAbsent(permission, unused -> new ArrayList<>())
                .add(resource);
    }
}
