package io.sitemirror.worker.runtime;

/** Threads that do not keep the JVM running. */
public final class DaemonThreads {
    private DaemonThreads() {}

    /** Returns an unstarted daemon thread that runs {@code task}. */
    public static Thread createThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
