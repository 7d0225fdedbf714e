package io.sitemirror.worker.preflight;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.Risk;
import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.PrivateTopics;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.AclPolicyProbe;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import io.sitemirror.worker.topic.admin.HiddenTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/** Checks the cluster's ACLs for what the workers cannot see, and for what other principals may write. */
final class AccessCheck {
    private static final String WRITERS = "writers of copies";
    private static final String FUTURE_TOPIC = "sitemirror-access-check";

    private final Admin admin;
    private final SiteTopics topics;
    private final Findings findings;

    AccessCheck(Admin admin, SiteTopics topics, Findings findings) {
        this.admin = admin;
        this.topics = topics;
        this.findings = findings;
    }

    /** {@code findPrincipal} returns the workers' principal, if the brokers name it. */
    void run(BrokerSettings settings, Supplier<Optional<String>> findPrincipal) {
        Set<AclBinding> acls;
        try {
            acls = new HashSet<>(TopicAdmin.getResult(
                    admin.describeAcls(AclBindingFilter.ANY).values()));
        } catch (SecurityDisabledException e) {
            findings.addRisk(
                    Risk.WRITABLE_COPIES,
                    topics.config(),
                    WRITERS,
                    "The cluster has no authorizer, so every client can write to copies, and no topic that another site restricts is copied here.",
                    "Configure an authorizer.");
            return;
        } catch (ApiException e) {
            findings.addFailure(
                    "ACLs",
                    "Cannot read them, so new topics are withheld, and hidden topics and writers of copies are unknown: "
                            + e.getClass().getSimpleName() + ".",
                    "Grant Describe on the cluster.");
            return;
        }
        Boolean allowsEveryone = topics.config().getSite(topics.site()).allowsEveryone();
        TopicAccess access = new TopicAccess(
                AclPolicyProbe.findPolicy(admin, settings, acls, allowsEveryone, false)
                        .getMostPermissive(),
                acls);
        String principal = findPrincipal.get().orElse(KafkaPrincipal.ANONYMOUS.toString());
        checkHiddenTopics();
        checkWriters(access, principal);
        checkLockout(access, principal);
    }

    private void checkHiddenTopics() {
        List<ListedTopic> listing = topics.toListing();
        List<ListedTopic> hidden = HiddenTopics.findHiddenTopics(
                admin, listing.stream().map(ListedTopic::name).collect(Collectors.toSet()));
        Set<String> privateNames = PrivateTopics.findPrivateTopics(
                        topics.config().topics(),
                        Stream.concat(listing.stream(), hidden.stream()).toList())
                .keySet();
        List<String> names = hidden.stream()
                .map(ListedTopic::name)
                .filter(name -> !privateNames.contains(name)
                        && TopicNames.findExclusion(topics.config(), topics.site(), name)
                                .isEmpty())
                .toList();
        if (names.isEmpty()) {
            findings.addSuccess("hidden topics", "The principal may describe every included topic.");
        } else {
            findings.addFailure(
                    "hidden topics",
                    "These topics are included but not mirrored, because the principal may not describe them: "
                            + Findings.summarizeNames(names) + ".",
                    "Grant Read and DescribeConfigs on them, or add them to topics.exclude.");
        }
    }

    private void checkWriters(TopicAccess access, String workerPrincipal) {
        Set<String> writers = new TreeSet<>();
        Set<String> writableNames = new TreeSet<>();
        for (String prefix : Stream.concat(listCopyPrefixes(), Stream.of(TopicNames.INTERNAL_PREFIX))
                .toList()) {
            Stream.concat(
                            Stream.of(prefix + FUTURE_TOPIC),
                            topics.topics().stream()
                                    .map(TopicDescription::name)
                                    .filter(name -> name.startsWith(prefix)))
                    .forEach(name -> {
                        Set<String> principals = access.findWriters(name);
                        principals.remove(workerPrincipal);
                        if (!principals.isEmpty()) {
                            writers.addAll(principals);
                            writableNames.add(name.replace(FUTURE_TOPIC, "*"));
                        }
                    });
        }
        if (writers.isEmpty()) {
            findings.addSuccess(WRITERS, "No ACL lets another principal write to copies or internal topics.");
            return;
        }
        // MirrorMaker 2 writes to the same topics until they are adopted.
        findings.addResult(
                topics.config().migration().adoptTopics() ? Findings.Severity.WARNING : Findings.Severity.FAILURE,
                WRITERS,
                Findings.summarizeNames(writers) + " may write to " + Findings.summarizeNames(writableNames)
                        + ". A record that is written to a copy reaches no other site.",
                "Deny them Write on the prefixes of copies and on " + TopicNames.INTERNAL_PREFIX
                        + ", or narrow their grants. For User:*, grant the workers their ACLs on those prefixes instead.");
    }

    /** Workers grant themselves nothing as the anonymous principal. */
    private void checkLockout(TopicAccess access, String workerPrincipal) {
        if (topics.config().replication().syncAcls()
                && access.getPolicy() == AclPolicy.ALLOW_BY_DEFAULT
                && workerPrincipal.equals(KafkaPrincipal.ANONYMOUS.toString())
                && listCopyPrefixes().anyMatch(prefix -> !access.hasAcls(prefix + FUTURE_TOPIC))) {
            findings.addFailure(
                    "replication.sync-acls",
                    "The workers are anonymous and rely on allow.everyone.if.no.acl.found, so a copy's first imported ACL locks them out.",
                    "Authenticate them, or grant them the ACLs that docs/security.md lists.");
        }
    }

    private Stream<String> listCopyPrefixes() {
        return topics.config().getOrigins(topics.site()).stream()
                .map(site -> OriginPartition.getRemoteTopicName(site, ""));
    }
}
