package io.sitemirror.testing;

/** Marks an assertion as expected to fail because of an open bug. */
public final class KnownBug {
    /** Asserts the correct behaviour. */
    @FunctionalInterface
    public interface Assertion {
        void run() throws Exception;
    }

    private KnownBug() {}

    /**
     * Passes only if {@code assertion} throws an {@link AssertionError} whose message contains {@code expectedMessage}.
     *
     * @param slug names the bug's file, {@code journal/bugs/SLUG.md}
     */
    public static void expectFailure(String slug, String expectedMessage, Assertion assertion) {
        if (expectedMessage.isBlank()) {
            throw new IllegalArgumentException("expectedMessage of known bug " + slug + " is blank");
        }
        try {
            assertion.run();
        } catch (AssertionError | Exception e) {
            if (e instanceof AssertionError && String.valueOf(e.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw new AssertionError(
                    "known bug " + slug + " should fail an assertion with '" + expectedMessage + "', but got " + e, e);
        }
        throw new AssertionError(
                "known bug " + slug + " no longer shows; remove expectFailure and its entry in the known issues");
    }
}
