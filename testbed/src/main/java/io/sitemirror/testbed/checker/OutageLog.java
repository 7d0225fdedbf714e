package io.sitemirror.testbed.checker;

import java.util.Arrays;

/** The current or most recent outage of each site. */
public final class OutageLog {
    /** The time of an event that has not occurred. */
    public static final int NEVER = Integer.MAX_VALUE;

    /** What is unavailable. */
    public enum Kind {
        /** The site's links to all other sites. */
        LINK,
        /** The site's brokers, and therefore also mirroring from and to it. */
        SITE
    }

    private record Outage(int beginMs, int endMs) {}

    private final Outage[] linkOutages;
    private final Outage[] siteOutages;

    OutageLog(int siteCount) {
        linkOutages = new Outage[siteCount];
        Arrays.fill(linkOutages, new Outage(0, 0));
        siteOutages = linkOutages.clone();
    }

    synchronized void begin(Kind kind, int site, int nowMs) {
        getOutages(kind)[site] = new Outage(Math.min(nowMs, getBeginMs(kind, site)), NEVER);
    }

    synchronized void end(Kind kind, int site, int nowMs) {
        Outage outage = getOutages(kind)[site];
        getOutages(kind)[site] = new Outage(outage.beginMs(), Math.min(nowMs, outage.endMs()));
    }

    /** Returns when the current outage began, or {@link #NEVER} if there is none. */
    public synchronized int getBeginMs(Kind kind, int site) {
        Outage outage = getOutages(kind)[site];
        return outage.endMs() == NEVER ? outage.beginMs() : NEVER;
    }

    /** Returns when the last outage ended: 0 if there was none, {@link #NEVER} if it continues. */
    public synchronized int getEndMs(Kind kind, int site) {
        return getOutages(kind)[site].endMs();
    }

    public boolean isDark(int site) {
        return getEndMs(Kind.SITE, site) == NEVER;
    }

    /** Returns since when mirroring between two sites has been possible, or {@link #NEVER}. */
    public synchronized int getConnectedSinceMs(int site, int otherSite) {
        return Math.max(
                Math.max(getEndMs(Kind.LINK, site), getEndMs(Kind.SITE, site)),
                Math.max(getEndMs(Kind.LINK, otherSite), getEndMs(Kind.SITE, otherSite)));
    }

    /** Returns since when mirroring between two sites has been impossible, or {@link #NEVER}. */
    synchronized int getDisconnectedSinceMs(int site, int otherSite) {
        return Math.min(
                Math.min(getBeginMs(Kind.LINK, site), getBeginMs(Kind.SITE, site)),
                Math.min(getBeginMs(Kind.LINK, otherSite), getBeginMs(Kind.SITE, otherSite)));
    }

    private Outage[] getOutages(Kind kind) {
        return kind == Kind.LINK ? linkOutages : siteOutages;
    }
}
