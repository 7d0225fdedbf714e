package io.sitemirror.testbed.load;

/** The main loop of a client thread. */
interface ClientTask {
    void run() throws InterruptedException;
}
