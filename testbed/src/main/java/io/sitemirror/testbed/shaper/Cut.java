package io.sitemirror.testbed.shaper;

/**
 * A rule that drops traffic from one endpoint to another. Either may be {@link #ANY}.
 *
 * @param cause distinguishes overlapping cuts, so that healing one leaves the others in effect
 */
record Cut(String from, String to, String cause) {
    static final String ANY = "*";

    boolean matches(Flow flow) {
        return (from.equals(ANY) || from.equals(flow.from())) && (to.equals(ANY) || to.equals(flow.to()));
    }
}
