package io.sitemirror.worker.topic;

/** How a cluster decides on access to a topic that no ACL matches. */
public enum AclPolicy {
    /** The ACLs were not read, or the site runs a release that does not report its policy. */
    UNKNOWN,
    NO_AUTHORIZER,
    /** The cluster has {@code allow.everyone.if.no.acl.found=true}. */
    ALLOW_BY_DEFAULT,
    DENY_BY_DEFAULT,
    /** The cluster has that setting, but the workers are superusers and cannot test it. */
    UNDISCLOSED;

    /** Returns the policy that admits the most principals among those that the cluster may have. */
    public AclPolicy getMostPermissive() {
        return switch (this) {
            case UNKNOWN -> NO_AUTHORIZER;
            case UNDISCLOSED -> ALLOW_BY_DEFAULT;
            default -> this;
        };
    }
}
