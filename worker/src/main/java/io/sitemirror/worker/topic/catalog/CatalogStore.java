package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SiteIdentity;
import io.sitemirror.worker.coordination.SiteRegistry;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.CopyRequirements;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.admin.TopicConsumers;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ClusterBinding;
import io.sitemirror.worker.topic.catalog.CatalogEntry.CompactionSuspension;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogEntry.RequiredBatchSize;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Site;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows {@code __sitemirror.catalog} on a thread of its own, and publishes the site's identity and topic catalog.
 * Only the leader lists topics; every worker learns the result from this topic. Thread-safe.
 */
public final class CatalogStore implements SiteRegistry, CopyRequirements, AutoCloseable {
    public static final String IMPORTED_ACLS_TOPIC = TopicNames.INTERNAL_PREFIX + "imported-acls";

    private static final String ADOPTIONS_TOPIC = TopicNames.INTERNAL_PREFIX + "adoptions";
    private static final Logger LOG = LoggerFactory.getLogger(CatalogStore.class);
    private static final String PROBLEM_KIND = "catalog_unavailable";
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
    private static final Duration READ_BACK_TIMEOUT = Duration.ofSeconds(15);

    /** The requests of one interval are equal, so they add only one record. */
    private static final long SUSPENSION_RENEWAL_INTERVAL_MS = 10_000;

    /** A reservation must survive a power loss that the copy's creation survives. */
    private static final Map<String, String> TOPIC_CONFIGS = Map.of(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1");

    private final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    private final CompletableFuture<SiteIdentity> identity = new CompletableFuture<>();
    private volatile String catalogId = "";
    private final CompletableFuture<String> fatalError = new CompletableFuture<>();
    private final Set<CatalogEntry> pendingEntries = ConcurrentHashMap.newKeySet();
    private final Map<String, CatalogEntry> entries = new HashMap<>();
    private final BackgroundThread thread = new BackgroundThread("catalog");
    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final KafkaClients clients;
    private final TopicAdmin admin;
    private final TopicConsumers consumers;
    private final CatalogLog log;
    private final CatalogBackup<Adoption> adoptionBackup;
    private final CatalogBackup<ImportedAcl> aclBackup;
    private final ProblemRegistry problems;
    private volatile CatalogState state = CatalogState.EMPTY;
    private volatile Map<String, String> clusterIds = Map.of();
    private @Nullable MirrorConfig publishedConfig;
    private @Nullable Site storedSite;
    private @Nullable OffsetsExpansionDetector expansionDetector;
    private long publishedOffset;

    private CatalogStore(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            InternalTopics internalTopics,
            ProblemRegistry problems) {
        this.site = site;
        this.config = config;
        this.admin = new TopicAdmin(admin, clients);
        this.problems = problems;
        this.clients = clients;
        consumers = new TopicConsumers(clients);
        log = new CatalogLog(clients, CatalogLog.TOPIC);
        adoptionBackup = new CatalogBackup<>(ADOPTIONS_TOPIC, Adoption.class, clients, internalTopics);
        aclBackup = new CatalogBackup<>(IMPORTED_ACLS_TOPIC, ImportedAcl.class, clients, internalTopics);
    }

    /** Starts loading the catalog, and stores the alias and the shard count if this is the site's first start. */
    public static CatalogStore start(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            InternalTopics internalTopics,
            ProblemRegistry problems) {
        CatalogStore store = new CatalogStore(site, config, clients, admin, internalTopics, problems);
        Future<TopicDescription> topic = internalTopics.ensureTopic(CatalogLog.TOPIC, 1, TOPIC_CONFIGS);
        store.thread.start(() -> store.followTopic(TopicAdmin.getResult(topic).topicId()), store::reportFailure);
        return store;
    }

    public ObservableValue<TopicCatalog> getCatalog() {
        return catalog;
    }

    /** Completes with a message for the operator if the worker must exit. */
    public CompletableFuture<String> getFatalError() {
        return fatalError;
    }

    @Override
    public CompletableFuture<SiteIdentity> getIdentity() {
        return identity;
    }

    @Override
    public Map<String, String> getClusterIds() {
        return clusterIds;
    }

    /** Returns the cluster ID of the local site or of another one, or null if it is not known yet. */
    public @Nullable String findClusterId(String alias) {
        if (!alias.equals(site)) {
            return clusterIds.get(alias);
        }
        return identity.isDone() ? identity.join().clusterId() : null;
    }

    @Override
    public void bindClusterId(String otherSite, String clusterId) {
        pendingEntries.add(new ClusterBinding(otherSite, clusterId));
    }

    @Override
    public void requireBatchSize(String copyName, int sizeInBytes) {
        if (sizeInBytes > state.getRequiredBatchSize(copyName)) {
            pendingEntries.add(new RequiredBatchSize(copyName, sizeInBytes));
        }
    }

    @Override
    public void requireKeylessRecords(String copyName) {
        pendingEntries.add(
                new CompactionSuspension(copyName, System.currentTimeMillis() / SUSPENSION_RENEWAL_INTERVAL_MS));
    }

    @Override
    public void requireRetentionMargin(String copyName) {
        if (!state.hasRetentionMargin(copyName)) {
            pendingEntries.add(new CatalogEntry.RetentionMargin(copyName));
        }
    }

    /** Lets workers that start later fill the incarnation {@code topicId} of a recreated copy at once. */
    public void storeRefillRelease(String copyName, Uuid topicId) {
        pendingEntries.add(new CatalogEntry.RefillRelease(copyName, topicId));
    }

    @Override
    public void close() {
        thread.close();
    }

    public CatalogState getState() {
        return state;
    }

    /** Stores those of {@code newEntries} that differ from the state, and waits until the state has the changes. */
    public void updateEntries(
            Collection<? extends CatalogEntry> newEntries, Collection<? extends CatalogEntry> deletions) {
        List<? extends CatalogEntry> changedEntries =
                newEntries.stream().filter(entry -> !state.contains(entry)).toList();
        if (!changedEntries.isEmpty() || !deletions.isEmpty()) {
            waitUntilPublished(log.appendEntries(changedEntries, deletions));
        }
    }

    /** Reads the entries from the brokers, which lack some of those in memory after a restore. */
    public CatalogState readStoredState() {
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            return CatalogReader.readState(reader, CatalogLog.PARTITION);
        }
    }

    /** Restores the adoptions of a deleted catalog, and backs up new ones. Only one thread may call this. */
    public void synchronizeAdoptions() {
        updateEntries(
                adoptionBackup.loadEntries(state).stream()
                        .filter(this::isLostAdoption)
                        .toList(),
                List.of());
        adoptionBackup.updateEntries(state.getEntries(Adoption.class), List.of());
    }

    private boolean isLostAdoption(Adoption adoption) {
        Local copy = state.getLocal(adoption.name());
        return copy != null
                && copy.topicId().equals(adoption.topicId())
                && state.findAdoption(adoption.name(), adoption.topicId()) == null;
    }

    /**
     * Restores the imported ACLs of a deleted catalog, until this one has the denial version of its first export. Only
     * one thread may call this and {@link #backUpImportedAcls}.
     */
    public void restoreImportedAcls() {
        if (state.entries().containsKey(CatalogEntry.DenialVersions.KEY)) {
            return;
        }
        Uuid topicId;
        try {
            // The first listing follows the ACL step.
            topicId = TopicAdmin.getResult(admin.describeTopic(IMPORTED_ACLS_TOPIC))
                    .topicId();
        } catch (UnknownTopicOrPartitionException e) {
            return;
        }
        updateEntries(selectMissing(aclBackup.loadEntries(topicId)), List.of());
    }

    /** Makes the backup equal to the catalog's imported ACLs. Requires a completed {@link #restoreImportedAcls}. */
    public void backUpImportedAcls() {
        List<ImportedAcl> deletions = selectMissing(aclBackup.loadEntries(state));
        aclBackup.updateEntries(state.getEntries(ImportedAcl.class), deletions);
    }

    private List<ImportedAcl> selectMissing(List<ImportedAcl> acls) {
        return acls.stream()
                .filter(acl -> !state.entries().containsKey(acl.getKey()))
                .toList();
    }

    private synchronized void waitUntilPublished(long offset) {
        long deadlineNanos = System.nanoTime() + READ_BACK_TIMEOUT.toNanos();
        while (publishedOffset < offset) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                throw new TimeoutException("Cannot read " + CatalogLog.TOPIC + " to its end");
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
        }
    }

    /** Returns the catalog's topic ID, which is empty only before the catalog is loaded. */
    public String getCatalogId() {
        return catalogId;
    }

    private void followTopic(Uuid topicId) {
        catalogId = topicId.toString();
        TopicLossDetector lossDetector = new TopicLossDetector(() -> admin.describeTopic(CatalogLog.TOPIC), topicId);
        KafkaConsumer<byte[], byte[]> consumer =
                consumers.createConsumer(List.of(CatalogLog.PARTITION), IsolationLevel.READ_UNCOMMITTED);
        try {
            long endOffset = Collections.max(
                    consumer.endOffsets(List.of(CatalogLog.PARTITION)).values());
            while (!fatalError.isDone()) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(endOffset == 0 ? Duration.ZERO : POLL_TIMEOUT);
                records.forEach(this::applyRecord);
                long offset = consumer.position(CatalogLog.PARTITION);
                if (offset >= endOffset) {
                    publishState(offset);
                    completeIdentity();
                    endOffset = Math.max(1, appendPendingEntries());
                    problems.clear(PROBLEM_KIND, CatalogLog.TOPIC);
                    problems.clear(PROBLEM_KIND, GroupRecord.TOPIC);
                }
                if (lossDetector.isLost()) {
                    fatalError.complete("Topic " + CatalogLog.TOPIC + " was deleted, or the Kafka cluster of site "
                            + site + " was rebuilt. Start the worker again.");
                }
                if (expansionDetector != null && expansionDetector.isExpanded()) {
                    fatalError.complete("Partitions were added to " + GroupRecord.TOPIC + " at site " + site
                            + ", and the brokers now use them. Start the worker again.");
                }
            }
            Thread.currentThread().interrupt();
        } finally {
            TopicConsumers.closeConsumer(consumer);
        }
    }

    private void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        String key = record.key() == null ? "" : new String(record.key(), StandardCharsets.UTF_8);
        if (record.value() == null) {
            entries.remove(key);
        } else if (key.startsWith(CatalogEntry.KEY_PREFIX)
                || key.startsWith(CatalogEntry.VERSION_2_KEY_PREFIX)
                || key.startsWith(CatalogEntry.VERSION_3_KEY_PREFIX)
                || key.startsWith(CatalogEntry.VERSION_4_KEY_PREFIX)) {
            try {
                CatalogEntry entry = CatalogCodec.decodeEntry(record.value());
                entries.put(entry.getKey(), entry);
                if (storedSite == null && entry instanceof Site proposal) {
                    storedSite = proposal;
                }
            } catch (IOException e) {
                LOG.warn("Skipping offset {} of {}: {}", record.offset(), CatalogLog.TOPIC, e.getMessage());
            }
        }
    }

    private synchronized void publishState(long offset) {
        MirrorConfig currentConfig = config.get();
        if (storedSite == null
                || !storedSite.alias().equals(site)
                || (offset == publishedOffset && currentConfig.equals(publishedConfig))) {
            return;
        }
        state = new CatalogState(Collections.unmodifiableMap(new HashMap<>(entries)));
        clusterIds = state.getEntries(ClusterBinding.class).stream()
                .collect(Collectors.toUnmodifiableMap(ClusterBinding::alias, ClusterBinding::clusterId));
        TopicCatalog newCatalog = state.toCatalog(site, currentConfig);
        if (!newCatalog.equals(catalog.get())) {
            catalog.set(newCatalog);
        }
        publishedConfig = currentConfig;
        publishedOffset = offset;
        notifyAll();
    }

    private void completeIdentity() {
        int configuredShardCount = config.get().replication().shards();
        if (identity.isDone()) {
            return;
        }
        String clusterId = admin.getClusterId();
        Optional<String> mismatch = ClusterIdentity.findMismatch(
                config.get(), site, clusterId, storedSite == null ? null : storedSite.alias());
        if (mismatch.isPresent()) {
            fatalError.complete(mismatch.get());
        } else if (storedSite == null) {
            pendingEntries.add(new Site(Uuid.randomUuid().toString(), site, configuredShardCount));
        } else {
            if (storedSite.shardCount() != configuredShardCount) {
                LOG.warn(
                        "replication.shards is {}, but site {} keeps the {} shards of its first start",
                        configuredShardCount,
                        site,
                        storedSite.shardCount());
            }
            int offsetsPartitionCount = admin.getOffsetsPartitionCount();
            expansionDetector =
                    new OffsetsExpansionDetector(() -> admin.checkOffsetsPartitionsUsed(offsetsPartitionCount));
            identity.complete(new SiteIdentity(clusterId, storedSite.shardCount(), offsetsPartitionCount));
        }
    }

    /** Returns the offset to read to before the state is current, or 0 if nothing was pending. */
    private long appendPendingEntries() {
        pendingEntries.removeIf(state::contains);
        List<CatalogEntry> batch = List.copyOf(pendingEntries);
        batch.forEach(pendingEntries::remove);
        return batch.isEmpty() ? 0 : log.appendEntries(batch, List.of());
    }

    private void reportFailure(KafkaException failure) {
        if (failure instanceof TopicAuthorizationException denial
                && denial.unauthorizedTopics().contains(GroupRecord.TOPIC)) {
            problems.report(
                    PROBLEM_KIND,
                    GroupRecord.TOPIC,
                    "Nothing is copied at site " + site + ". " + failure.getMessage() + ".",
                    "Grant the workers Read on topic " + GroupRecord.TOPIC + ".");
            return;
        }
        problems.report(
                PROBLEM_KIND,
                CatalogLog.TOPIC,
                "Cannot read or write the topic at site " + site + ": " + failure,
                "Check the brokers, and grant Read and Write on the topic prefix " + TopicNames.INTERNAL_PREFIX);
    }
}
