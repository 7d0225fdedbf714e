package io.sitemirror.worker.cli;

/** The exit codes of all commands. */
final class ExitCode {
    static final int SUCCESS = 0;
    static final int CHECK_FAILED = 1;
    static final int BAD_USAGE = 2;

    private ExitCode() {}

    static int fromResult(boolean passed) {
        return passed ? SUCCESS : CHECK_FAILED;
    }
}
