package io.sitemirror.worker.kafka.metadata;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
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

/** Reads from the broker that the metadata service prefers. */
public final class BrokerSettingsReader implements SettingsReader {
    private static final AclBindingFilter TOPIC_ACLS = new AclBindingFilter(
            new ResourcePatternFilter(ResourceType.TOPIC, null, PatternType.ANY), AccessControlEntryFilter.ANY);

    private final BrokerClient client;
    private List<DescribeAclsResource> resources = List.of();
    private Set<AclBinding> acls = Set.of();

    public BrokerSettingsReader(BrokerClient client) {
        this.client = client;
    }

    @Override
    public void listTopicAcls(Consumer<Set<AclBinding>> onResult, Consumer<KafkaException> onFailure) {
        client.send(
                BrokerClient.ANY_BROKER,
                ConnectionRange.LOOKUP_INDEX,
                new DescribeAclsRequest.Builder(TOPIC_ACLS),
                (DescribeAclsResponse response) -> {
                    if (response.error().isFailure()) {
                        onFailure.accept(response.error().exception());
                        return;
                    }
                    if (!response.acls().equals(resources)) {
                        resources = response.acls();
                        acls = new HashSet<>(DescribeAclsResponse.aclBindings(resources));
                    }
                    onResult.accept(acls);
                },
                onFailure);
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
        client.send(
                BrokerClient.ANY_BROKER,
                ConnectionRange.LOOKUP_INDEX,
                new DescribeConfigsRequest.Builder(data),
                (DescribeConfigsResponse response) -> onResult.accept(response.data().results().stream()
                        .filter(BrokerSettingsReader::isCompacted)
                        .map(DescribeConfigsResult::resourceName)
                        .collect(Collectors.toSet())),
                onFailure);
    }

    private static boolean isCompacted(DescribeConfigsResult result) {
        return result.configs().stream()
                .anyMatch(config -> config.name().equals(CLEANUP_POLICY_CONFIG)
                        && config.value() != null
                        && config.value().contains(CLEANUP_POLICY_COMPACT));
    }
}
