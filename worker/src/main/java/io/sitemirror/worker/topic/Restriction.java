package io.sitemirror.worker.topic;

import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * The state of an origin topic's ACLs. It travels among the topic's configs, so a target stores it together with its
 * decision on who may read the copy. No site sends records to a target that has stored an earlier {@code timeMs}.
 *
 * @param timeMs when the origin first listed the topic, or a principal last lost its access to it, by the origin's clock; 0
 *     without an authorizer
 * @param aclDigest identifies the policy and the ACLs that the origin has examined; empty without an authorizer
 */
public record Restriction(long timeMs, String aclDigest) {
    static final String CONFIG_NAME = "sitemirror.restriction";

    public static Restriction fromConfigs(Map<String, String> configs) {
        String value = configs.getOrDefault(CONFIG_NAME, "");
        return new Restriction(
                NumberUtils.toLong(StringUtils.substringBefore(value, '/')), StringUtils.substringAfter(value, '/'));
    }

    /** Returns the value of {@link #aclDigest} for {@code topic}. */
    public static String computeDigest(TopicAccess access, String topic) {
        return access.getPolicy() == AclPolicy.NO_AUTHORIZER
                ? ""
                : access.getPolicy() + ":" + access.computeEntryDigest(topic);
    }

    /** Returns whether the examined ACLs had this result of {@link TopicAccess#computeEntryDigest}. */
    public boolean hasEntryDigest(String entryDigest) {
        return StringUtils.substringAfter(aclDigest, ':').equals(entryDigest);
    }

    public Map<String, String> addToConfigs(Map<String, String> configs) {
        return equals(fromConfigs(configs))
                ? configs
                : CopyConfigs.addAnnotation(configs, CONFIG_NAME, timeMs + "/" + aclDigest);
    }
}
