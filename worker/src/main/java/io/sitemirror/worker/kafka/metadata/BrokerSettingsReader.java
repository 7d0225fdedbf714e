package io.sitemirror.worker.kafka.metadata;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeAclsResponseData.DescribeAclsResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;

/** Reads from a {@link BrokerPair}. */
public final class BrokerSettingsReader implements SettingsReader {
    private static final AclBindingFilter TOPIC_ACLS = new AclBindingFilter(
            new ResourcePatternFilter(ResourceType.TOPIC, null, PatternType.ANY), AccessControlEntryFilter.ANY);

    private final BrokerClient client;
    private final BrokerPair aclBrokers = new BrokerPair(this::listBrokerIds);
    private final BrokerPair policyBrokers = new BrokerPair(this::listBrokerIds);

    /** The last two responses that equal {@link #acls}. Each broker has its own order. */
    private final ArrayDeque<List<DescribeAclsResource>> equalResponses = new ArrayDeque<>();

    private Set<AclBinding> acls = Set.of();

    public BrokerSettingsReader(BrokerClient client) {
        this.client = client;
    }

    @Override
    public void listTopicAcls(Consumer<Set<AclBinding>> onResult, Consumer<KafkaException> onFailure) {
        aclBrokers.sendRequest(this::requestAcls, onResult, onFailure);
    }

    private void requestAcls(int brokerId, Consumer<Set<AclBinding>> onResult, Consumer<KafkaException> onFailure) {
        client.send(
                brokerId,
                ConnectionRange.LOOKUP_INDEX,
                new DescribeAclsRequest.Builder(TOPIC_ACLS),
                (DescribeAclsResponse response) -> {
                    if (response.error().isFailure()) {
                        onFailure.accept(response.error().exception());
                        return;
                    }
                    onResult.accept(convertAcls(response.acls()));
                },
                onFailure);
    }

    private Set<AclBinding> convertAcls(List<DescribeAclsResource> resources) {
        if (!equalResponses.contains(resources)) {
            Set<AclBinding> listedAcls = new HashSet<>(DescribeAclsResponse.aclBindings(resources));
            if (!listedAcls.equals(acls)) {
                acls = listedAcls;
                equalResponses.clear();
            } else if (equalResponses.size() == 2) {
                equalResponses.remove();
            }
            equalResponses.add(resources);
        }
        return acls;
    }

    @Override
    public void findCompactedTopics(
            Set<String> topics, Consumer<Set<String>> onResult, Consumer<KafkaException> onFailure) {
        DescribeConfigsRequestData data = new DescribeConfigsRequestData();
        topics.forEach(topic -> data.resources()
                .add(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic)
                        .setConfigurationKeys(List.of(CLEANUP_POLICY_CONFIG))));
        policyBrokers.<Set<String>>sendRequest(
                (brokerId, onAnswer, onBrokerFailure) -> client.send(
                        brokerId,
                        ConnectionRange.LOOKUP_INDEX,
                        new DescribeConfigsRequest.Builder(data),
                        (DescribeConfigsResponse response) -> onAnswer.accept(response.data().results().stream()
                                .filter(BrokerSettingsReader::isCompacted)
                                .map(DescribeConfigsResult::resourceName)
                                .collect(Collectors.toSet())),
                        onBrokerFailure),
                onResult,
                onFailure);
    }

    /** Bootstrap servers have negative IDs. */
    private Set<Integer> listBrokerIds() {
        return client.getMetadata().fetch().nodes().stream()
                .map(Node::id)
                .filter(id -> id >= 0)
                .collect(Collectors.toSet());
    }

    private static boolean isCompacted(DescribeConfigsResult result) {
        return result.configs().stream()
                .anyMatch(config -> config.name().equals(CLEANUP_POLICY_CONFIG)
                        && config.value() != null
                        && config.value().contains(CLEANUP_POLICY_COMPACT));
    }
}
