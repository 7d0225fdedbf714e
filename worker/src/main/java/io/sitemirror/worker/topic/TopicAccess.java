package io.sitemirror.worker.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Evaluates one cluster's topic ACLs as Kafka's standard authorizer does. Brokers do not disclose their superusers. */
public final class TopicAccess {
    /** Stands for every principal that no ACL of the topic names. */
    public static final String ANY_PRINCIPAL = "User:*";

    private static final String ANY_HOST = "*";

    /** In ascending order. Stock clients cannot find the leaders of a topic that they may not describe. */
    private enum ReadAccess {
        NONE,
        WITHOUT_METADATA,
        FULL
    }

    private final Map<ResourcePattern, Map<String, List<AccessControlEntry>>> entriesByPattern;
    private final AclPolicy policy;
    private final Set<AclBinding> acls;

    public TopicAccess(AclPolicy policy, Set<AclBinding> acls) {
        this.policy = policy;
        this.acls = acls;
        entriesByPattern = acls.stream()
                .collect(Collectors.groupingBy(
                        AclBinding::pattern,
                        Collectors.mapping(AclBinding::entry, Collectors.groupingBy(AccessControlEntry::principal))));
    }

    /** Returns every pattern that matches all resources that {@code pattern} does. */
    public static Stream<ResourcePattern> listCoveringPatterns(ResourcePattern pattern) {
        ResourceType type = pattern.resourceType();
        return Stream.concat(
                Stream.of(pattern, new ResourcePattern(type, ResourcePattern.WILDCARD_RESOURCE, PatternType.LITERAL)),
                IntStream.rangeClosed(1, pattern.name().length())
                        .mapToObj(length ->
                                new ResourcePattern(type, pattern.name().substring(0, length), PatternType.PREFIXED)));
    }

    public AclPolicy getPolicy() {
        return policy;
    }

    public boolean hasSameRules(AclPolicy otherPolicy, Set<AclBinding> otherAcls) {
        return policy == otherPolicy && acls.equals(otherAcls);
    }

    /** Returns whether an ACL matches {@code topic}, so that the policy does not apply to it. */
    public boolean hasAcls(String topic) {
        return !new Rules(topic).matches.isEmpty();
    }

    /** Returns whether an ACL that matches {@code topic} has exactly {@code principal}. */
    public boolean namesPrincipal(String topic, String principal) {
        return new Rules(topic).matches.stream().anyMatch(entries -> entries.containsKey(principal));
    }

    /** Returns whether {@code principal} may read {@code topic} from some host. */
    public boolean mayRead(String topic, String principal) {
        Rules rules = new Rules(topic);
        return rules.listHosts(principal).anyMatch(host -> rules.isAllowed(principal, host, AclOperation.READ));
    }

    /** Returns the principals that may read {@code topic} here from a host from which they may not read {@code otherTopic} in {@code other}. */
    public Set<String> findAdditionalReaders(String topic, TopicAccess other, String otherTopic) {
        Rules rules = new Rules(topic);
        Rules otherRules = other.new Rules(otherTopic);
        return Stream.concat(rules.listPrincipals(), otherRules.listPrincipals())
                .distinct()
                .filter(principal -> Stream.concat(rules.listHosts(principal), otherRules.listHosts(principal))
                        .distinct()
                        .anyMatch(host -> rules.getReadAccess(principal, host)
                                        .compareTo(otherRules.getReadAccess(principal, host))
                                > 0))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns a text that changes with each ACL that matches {@code topic}. */
    public String computeEntryDigest(String topic) {
        String entries = new Rules(topic)
                .matches.stream()
                        .flatMap(byPrincipal -> byPrincipal.values().stream())
                        .flatMap(List::stream)
                        .map(entry -> String.join(
                                " ",
                                entry.principal(),
                                entry.host(),
                                entry.operation().name(),
                                entry.permissionType().name()))
                        .sorted()
                        .collect(Collectors.joining("\n"));
        return Long.toHexString(UUID.nameUUIDFromBytes(entries.getBytes(UTF_8)).getLeastSignificantBits());
    }

    /** Returns the principals that may write to {@code topic} from some host. */
    public Set<String> findWriters(String topic) {
        Rules rules = new Rules(topic);
        return rules.listPrincipals()
                .filter(principal -> rules.listHosts(principal)
                        .anyMatch(host -> rules.isAllowed(principal, host, AclOperation.WRITE)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The ACLs that match one topic. */
    private final class Rules {
        private final List<Map<String, List<AccessControlEntry>>> matches;

        Rules(String topic) {
            matches = listCoveringPatterns(new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL))
                    .map(entriesByPattern::get)
                    .filter(Objects::nonNull)
                    .toList();
        }

        Stream<String> listPrincipals() {
            return Stream.concat(
                    Stream.of(ANY_PRINCIPAL), matches.stream().flatMap(entries -> entries.keySet().stream()));
        }

        /** {@link #ANY_HOST} stands for every host that no entry names. */
        Stream<String> listHosts(String principal) {
            return Stream.concat(Stream.of(ANY_HOST), listEntries(principal).map(AccessControlEntry::host));
        }

        ReadAccess getReadAccess(String principal, String host) {
            if (!isAllowed(principal, host, AclOperation.READ)) {
                return ReadAccess.NONE;
            }
            return hasEntry(principal, host, AclOperation.DESCRIBE, AclPermissionType.DENY)
                    ? ReadAccess.WITHOUT_METADATA
                    : ReadAccess.FULL;
        }

        boolean isAllowed(String principal, String host, AclOperation operation) {
            if (matches.isEmpty()) {
                return policy == AclPolicy.NO_AUTHORIZER || policy == AclPolicy.ALLOW_BY_DEFAULT;
            }
            return hasEntry(principal, host, operation, AclPermissionType.ALLOW)
                    && !hasEntry(principal, host, operation, AclPermissionType.DENY);
        }

        private boolean hasEntry(String principal, String host, AclOperation operation, AclPermissionType permission) {
            return listEntries(principal)
                    .anyMatch(entry -> entry.permissionType() == permission
                            && (entry.operation() == operation || entry.operation() == AclOperation.ALL)
                            && (entry.host().equals(host) || entry.host().equals(ANY_HOST)));
        }

        private Stream<AccessControlEntry> listEntries(String principal) {
            return matches.stream()
                    .flatMap(entries -> Stream.of(principal, ANY_PRINCIPAL)
                            .flatMap(name -> entries.getOrDefault(name, List.of()).stream()));
        }
    }
}
