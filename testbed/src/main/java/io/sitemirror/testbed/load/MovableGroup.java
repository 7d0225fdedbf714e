package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.MoveStatistics;

/** A consumer group of the load. */
interface MovableGroup {
    /** Returns the site at which the group started. */
    int getHomeSite();

    /** Stops consuming at the current site and resumes, asynchronously, from the positions at {@code site}. */
    void moveTo(int site, MoveStatistics move);
}
