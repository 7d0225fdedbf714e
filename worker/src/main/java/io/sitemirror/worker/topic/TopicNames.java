package io.sitemirror.worker.topic;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.group.GroupRecord;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The rules that decide by name whether a topic is mirrored. */
public final class TopicNames {
    /** The prefix of every internal topic, group and transactional ID. */
    public static final String INTERNAL_PREFIX = "__sitemirror.";

    private static final int MAX_NAME_LENGTH = 249;
    private static final Pattern LEGAL_NAME = Pattern.compile("[a-zA-Z0-9._-]{1," + MAX_NAME_LENGTH + "}");
    private static final Pattern MIRROR_MAKER_STATE_TOPIC =
            Pattern.compile("mm2-(offsets|status|configs|offset-syncs)\\W.*internal|.*\\.checkpoints\\.internal");
    private static final Set<String> KAFKA_INTERNAL_TOPICS =
            Set.of(GroupRecord.TOPIC, "__transaction_state", "__share_group_state", "__remote_log_metadata");

    /**
     * Why a topic is not mirrored.
     *
     * @param intended false if the configuration includes the topic, so that the operator expects a copy
     */
    public record Exclusion(String reason, boolean intended) {}

    private TopicNames() {}

    /** Returns why the topic {@code name} of {@code site} is not mirrored. The origin and the target both apply this. */
    public static Optional<Exclusion> findExclusion(MirrorConfig config, String site, String name) {
        if (KAFKA_INTERNAL_TOPICS.contains(name) || name.startsWith(INTERNAL_PREFIX)) {
            return Optional.of(new Exclusion("it is an internal topic", true));
        }
        if (MIRROR_MAKER_STATE_TOPIC.matcher(name).matches()
                || (config.migration().isEnabled() && name.equals("heartbeats"))) {
            return Optional.of(new Exclusion("it belongs to MirrorMaker 2", true));
        }
        if (config.getOtherSites(site).stream().noneMatch(target -> config.hasFlow(site, target, name))) {
            return Optional.of(new Exclusion("no entry of flows includes it", true));
        }
        if (!config.topics().isIncluded(name)) {
            return Optional.of(new Exclusion(
                    name.startsWith("__") && !config.topics().isIncludedExplicitly(name)
                            ? "it is internal by its name, and has no entry of its own in topics.include"
                            : "topics.include or topics.exclude leaves it out",
                    true));
        }
        String prefix = name.substring(0, Math.max(0, name.indexOf('.')));
        if (!prefix.equals(site) && config.isOrigin(prefix)) {
            return Optional.of(
                    new Exclusion("its name is reserved for a copy from site " + prefix, name.endsWith(".heartbeats")));
        }
        if (OriginPartition.getRemoteTopicName(site, name).length() > MAX_NAME_LENGTH) {
            return Optional.of(new Exclusion(
                    "with the prefix '" + site + ".' its name exceeds " + MAX_NAME_LENGTH + " characters", false));
        }
        return Optional.empty();
    }

    /** Returns whether {@code config} lets the site {@code target} copy {@code origin}. */
    public static boolean isCopiedTo(MirrorConfig config, String target, OriginTopic origin) {
        return config.isOrigin(origin.site())
                && config.hasFlow(origin.site(), target, origin.name())
                && findExclusion(config, origin.site(), origin.name()).isEmpty();
    }

    /** Returns whether both {@code config} and the origin's last known file let a peer serve {@code origin} to {@code target}. */
    public static boolean isServedTo(MirrorConfig config, String target, OriginTopic origin) {
        return isCopiedTo(config, target, origin) && FlowTargets.admitsSite(config, origin, target);
    }

    static boolean isLegal(String name) {
        return LEGAL_NAME.matcher(name).matches();
    }
}
