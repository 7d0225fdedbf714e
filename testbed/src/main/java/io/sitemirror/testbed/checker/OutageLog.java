package io.sitemirror.testbed.checker;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The current or most recent outage of each site. */
public final class OutageLog {
    /** The time of an event that has not occurred. */
    public static final int NEVER = Integer.MAX_VALUE;

    /** What is unavailable. */
    public enum Kind {
        /** The site's links to all other sites. */
        LINK,
        /** The site's brokers, and therefore also mirroring from and to it. */
        SITE,
        /** The group coordinators of a restarted site, while they load their logs. Producers are unaffected. */
        COORDINATOR,
        /** One broker, until others lead its partitions. Writes wait; {@link FailoverLog} applies to positions. */
        BROKER
    }

    /** No site had an outage from {@code previousEndMs} until {@code beginMs}. */
    private record Outage(int previousEndMs, int beginMs, int endMs) {}

    private final Map<Kind, Outage[]> outagesByKind = new EnumMap<>(Kind.class);

    /** By both of its sites, when a cut of one path began, or {@link #NEVER}. */
    private final int[][] pathCutTimesMs;

    OutageLog(int siteCount) {
        pathCutTimesMs = new int[siteCount][siteCount];
        Arrays.stream(pathCutTimesMs).forEach(timesMs -> Arrays.fill(timesMs, NEVER));
        for (Kind kind : Kind.values()) {
            Outage[] outages = new Outage[siteCount];
            Arrays.fill(outages, new Outage(0, 0, 0));
            outagesByKind.put(kind, outages);
        }
    }

    synchronized void begin(Kind kind, int site, int nowMs) {
        if (getEndMs(kind, site) != NEVER) {
            getOutages(kind)[site] = new Outage(getLastEndMs(), nowMs, NEVER);
        }
    }

    /** Records a cut between only two sites. It lasts until the end of a {@link Kind#LINK} outage of {@code site}. */
    public synchronized void beginPathCut(int site, int peer, int nowMs) {
        pathCutTimesMs[site][peer] = nowMs;
    }

    synchronized int getPathCutMs(int site, int otherSite) {
        return Math.min(pathCutTimesMs[site][otherSite], pathCutTimesMs[otherSite][site]);
    }

    synchronized void end(Kind kind, int site, int nowMs) {
        if (kind == Kind.LINK) {
            Arrays.fill(pathCutTimesMs[site], NEVER);
        }
        Outage outage = getOutages(kind)[site];
        getOutages(kind)[site] = new Outage(outage.previousEndMs(), outage.beginMs(), Math.min(nowMs, outage.endMs()));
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

    /** Returns whether the site is dark, or has restarted and not all of its group coordinators answer yet. */
    public boolean hasCoordinatorOutage(int site) {
        return isDark(site) || getEndMs(Kind.COORDINATOR, site) == NEVER;
    }

    /** Returns when the last outage of any site ended, as {@link #getEndMs}. */
    public synchronized int getLastEndMs() {
        return outagesByKind.values().stream()
                .flatMap(Arrays::stream)
                .mapToInt(Outage::endMs)
                .max()
                .orElse(0);
    }

    /**
     * Returns since when a group's positions can be mirrored from and to {@code site}, or {@link #NEVER}.
     *
     * @param coordinatorReturnMs when the group's coordinator last answered again after an outage of the site
     */
    synchronized int getConnectedSinceMs(int site, int coordinatorReturnMs) {
        int returnMs = Math.max(getEndMs(Kind.SITE, site), getEndMs(Kind.COORDINATOR, site));
        if (coordinatorReturnMs > getOutages(Kind.SITE)[site].beginMs()) {
            returnMs = Math.min(returnMs, coordinatorReturnMs);
        }
        return Math.max(returnMs, getEndMs(Kind.LINK, site));
    }

    /** Returns when the last outage of any kind at {@code site} ended, as {@link #getEndMs}. */
    synchronized int getLastEndMs(int site) {
        return outagesByKind.values().stream()
                .mapToInt(outages -> outages[site].endMs())
                .max()
                .orElse(0);
    }

    /** Returns since when every partition of {@code site} has had a running leader, or {@link #NEVER}. */
    synchronized int getWritableSinceMs(int site) {
        return Math.max(getEndMs(Kind.SITE, site), getEndMs(Kind.BROKER, site));
    }

    /** Returns since when mirroring between two sites has been impossible, or {@link #NEVER}. */
    synchronized int getDisconnectedSinceMs(int site, int otherSite) {
        int sinceMs = getPathCutMs(site, otherSite);
        for (Kind kind : List.of(Kind.LINK, Kind.SITE, Kind.COORDINATOR)) {
            sinceMs = Math.min(sinceMs, Math.min(getBeginMs(kind, site), getBeginMs(kind, otherSite)));
        }
        return sinceMs;
    }

    /**
     * Returns the time from which the latency of a write at {@code eventMs} counts, if the last relevant outage ended at
     * {@code sinceMs}. A broker outage only suspends it, so the time before it still counts.
     */
    int getAgeStartMs(int eventMs, int sinceMs) {
        return eventMs >= sinceMs || sinceMs == NEVER
                ? Math.max(eventMs, sinceMs)
                : sinceMs - getAgeBeforeBrokerOutageMs(eventMs, sinceMs);
    }

    boolean hasBrokerOutage(int site) {
        return getEndMs(Kind.BROKER, site) == NEVER;
    }

    private synchronized int getAgeBeforeBrokerOutageMs(int eventMs, int endMs) {
        for (Outage outage : getOutages(Kind.BROKER)) {
            if (outage.endMs() == endMs) {
                return Math.max(0, outage.beginMs() - Math.max(eventMs, outage.previousEndMs()));
            }
        }
        return 0;
    }

    private Outage[] getOutages(Kind kind) {
        return Objects.requireNonNull(outagesByKind.get(kind));
    }
}
