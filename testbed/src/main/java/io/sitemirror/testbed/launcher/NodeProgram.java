package io.sitemirror.testbed.launcher;

/** The software that a node runs. */
interface NodeProgram {
    /** Writes the configuration files of {@code node} and returns its command. */
    JavaCommand prepareCommand(Node node);

    /** Returns whether {@code node}, whose main port already accepts connections, has completed its start. */
    default boolean isReady(Node node) {
        return true;
    }
}
