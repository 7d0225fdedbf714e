package io.sitemirror.worker.route;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.route.ProducerTopics.Expected;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.LocalAcls;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.Durability;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.admin.TopicAppender;
import io.sitemirror.worker.topic.export.SiteExports;
import io.sitemirror.worker.topic.reconcile.CycleProblems;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Creates and updates the topics to which a route's producers write after a switch to this site. It deletes none. */
final class TopicPreparer {
    private final RouteService.Context context;
    private final CycleProblems problems;
    private final TopicAdmin admin;
    private final SmallTopic store;
    private final ProducerTopics producerTopics;
    private @Nullable Map<String, PreparedTopic> preparedTopics;

    TopicPreparer(RouteService.Context context, CycleProblems problems) {
        this.context = context;
        this.problems = problems;
        admin = new TopicAdmin(context.admin(), context.clients());
        store = new SmallTopic(PreparedTopic.TOPIC, context.clients(), context.internalTopics());
        producerTopics = new ProducerTopics(context.site());
    }

    void prepareTopics(MirrorConfig config, Map<String, Route> routes) {
        TopicCatalog catalog = context.catalog().get();
        LocalAcls localAcls = context.topics().getLocalAcls();
        if (!catalog.loaded() || localAcls == null) {
            return;
        }
        Map<String, SiteExports> exports = context.topics().getExports();
        Map<String, Expected> expectedTopics = producerTopics.listExpected(
                config,
                routes,
                exports,
                name -> catalog.exportedTopics().containsKey(name)
                        || catalog.excludedTopics().containsKey(name),
                context.membership()::isSiteReachable,
                System.nanoTime());
        PreparationAccess access = new PreparationAccess(context.site(), config, localAcls, exports);
        Map<String, OriginTopic> missingTopics = new TreeMap<>();
        expectedTopics.forEach((name, expected) -> {
            OriginTopic local = catalog.exportedTopics().get(name);
            Optional<Problem> refusal = access.findRefusal(expected.origin(), expected.routeSites());
            if (local != null) {
                updateTopic(local, expected.origin());
            } else if (expected.due() && refusal.isEmpty()) {
                missingTopics.put(name, expected.origin());
            }
            if (refusal.isPresent()) {
                reportProblem(name, refusal.get().cause(), refusal.get().fix());
            } else if (!access.hasWriter(name)) {
                reportProblem(
                        name,
                        "No ACL lets an application write to the topic after a switch to " + context.site() + ".",
                        "Grant its producers Write here, or remove it from the route's producer-topics.");
            }
        });
        if (!missingTopics.isEmpty()) {
            createTopics(
                    missingTopics, admin.resolveDurability(config.replication().factor()));
        }
    }

    private void createTopics(Map<String, OriginTopic> origins, Durability durability) {
        Map<String, NewTopic> topics = new HashMap<>();
        origins.forEach((name, origin) ->
                topics.put(name, durability.defineTopic(name, origin.partitionCount(), getConfigs(origin))));
        Map<String, PreparedTopic> created = new HashMap<>();
        admin.createTopics(topics, createFailureHandler("Create"))
                .forEach((name, topicId) -> created.put(
                        name, new PreparedTopic(topicId.toString(), getConfigs(requireNonNull(origins.get(name))))));
        storeTopics(created);
    }

    private void updateTopic(OriginTopic local, OriginTopic origin) {
        String name = local.name();
        boolean lacksPartitions = local.partitionCount() < origin.partitionCount();
        PreparedTopic prepared = getPreparedTopics().get(name);
        if (prepared == null || !prepared.topicId().equals(local.topicId().toString())) {
            if (lacksPartitions) {
                reportProblem(
                        name,
                        "The topic has %d partitions here and %d at %s, so a switch would fail the writes in flight to the others, and move keys."
                                .formatted(local.partitionCount(), origin.partitionCount(), origin.site()),
                        "Add the partitions, or remove the topic from the route's producer-topics. Workers change only the topics that they created.");
            }
            return;
        }
        if (lacksPartitions) {
            admin.createPartitions(Map.of(name, origin.partitionCount()), createFailureHandler("Alter"));
        }
        if (!prepared.originConfigs().equals(getConfigs(origin))) {
            Map<String, String> changes = prepared.selectChanges(
                    getConfigs(origin), local.configs(), admin.hasRecords(name, local.partitionCount()));
            if (changes.isEmpty()
                    || admin.alterConfigs(Map.of(name, changes), createFailureHandler("AlterConfigs"))
                            .contains(name)) {
                storeTopics(Map.of(name, new PreparedTopic(prepared.topicId(), getConfigs(origin))));
            }
        }
    }

    private static Map<String, String> getConfigs(OriginTopic origin) {
        return CopyConfigs.removeAnnotations(origin.configs());
    }

    private Map<String, PreparedTopic> getPreparedTopics() {
        if (preparedTopics == null) {
            Map<String, PreparedTopic> topics = new HashMap<>();
            try (store) {
                store.readValues().forEach((key, value) -> {
                    if (key.startsWith(PreparedTopic.KEY_PREFIX)) {
                        decodeTopic(value)
                                .ifPresent(
                                        topic -> topics.put(key.substring(PreparedTopic.KEY_PREFIX.length()), topic));
                    }
                });
            }
            preparedTopics = topics;
        }
        return preparedTopics;
    }

    /** Without its record, a topic counts as an operator's. */
    private static Optional<PreparedTopic> decodeTopic(byte[] value) {
        try {
            return Optional.ofNullable(Json.decode(value, PreparedTopic.class))
                    .filter(topic -> topic.topicId() != null && topic.originConfigs() != null);
        } catch (IOException malformed) {
            return Optional.empty();
        }
    }

    private void storeTopics(Map<String, PreparedTopic> topics) {
        getPreparedTopics().putAll(topics);
        store.appendRecords(topics.entrySet().stream()
                .map(topic -> new TopicAppender.Entry(
                        PreparedTopic.KEY_PREFIX + topic.getKey(), Json.encode(topic.getValue())))
                .toList());
    }

    private BiConsumer<String, KafkaException> createFailureHandler(String aclOperation) {
        return (name, failure) -> {
            // With these, the catalog is merely behind the brokers.
            if (!(failure instanceof TopicExistsException
                    || failure instanceof InvalidPartitionsException
                    || failure instanceof UnknownTopicOrPartitionException)) {
                reportProblem(
                        name,
                        aclOperation + " on the topic failed at site " + context.site() + ": " + failure.getMessage(),
                        (failure instanceof AuthorizationException
                                        ? "Grant the workers " + aclOperation + " on it"
                                        : "Remove the cause")
                                + ", do that yourself, or remove it from the route's producer-topics.");
            }
        };
    }

    private void reportProblem(String name, String cause, String fix) {
        problems.report(PreparationAccess.PROBLEM_KIND, name, cause, fix);
    }
}
