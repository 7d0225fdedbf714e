package io.sitemirror.worker.migration;

import io.sitemirror.worker.proto.AdoptedRecordsRequest;
import io.sitemirror.worker.proto.AdoptedRecordsResponse;
import java.io.IOException;

/**
 * Decides which of two peers' adopted records of one partition start earlier. The start decides, because nothing can precede the
 * transferred records later. The sink copies or reports those after them.
 *
 * <p>Adopted records have no origin offset, so each peer searches its copy for the other's first record.
 */
record AdoptedCopyOrder(PeerRecordAdopter.PeerClient peers, AdoptedRecordsRequest probeRequest) {
    /** The answer of {@code peer} to {@link #probeRequest}, which describes its first retained record. */
    record Probe(String peer, AdoptedRecordsResponse response) {}

    boolean isPreferred(Probe probe, Probe other) throws IOException {
        AdoptedRecordsResponse first = probe.response();
        AdoptedRecordsResponse second = other.response();
        if (describeSameRecord(first, second)) {
            return first.getOriginEndOffset() == second.getOriginEndOffset()
                    ? estimateOriginStart(first) < estimateOriginStart(second)
                    : first.getOriginEndOffset() > second.getOriginEndOffset();
        }
        // The searches alternate, so that the one without a match ends with the other.
        AdoptedRecordsResponse firstScan = first;
        AdoptedRecordsResponse secondScan = second;
        while (hasRecord(firstScan) || hasRecord(secondScan)) {
            firstScan = continueSearch(probe.peer(), firstScan, second);
            boolean firstHasStart = describeSameRecord(firstScan, second);
            secondScan = continueSearch(other.peer(), secondScan, first);
            boolean secondHasStart = describeSameRecord(secondScan, first);
            if (firstHasStart && secondHasStart) {
                // MirrorMaker 2 has repeated the earlier start in the other copy, after the later one.
                return firstScan.getNextOffset() - first.getNextOffset()
                        < secondScan.getNextOffset() - second.getNextOffset();
            } else if (firstHasStart || secondHasStart) {
                return firstHasStart;
            }
        }
        return isEarlierWithoutCommonStart(first, second);
    }

    /** The copies are disjoint, or compaction has removed each one's first record from the other. */
    private static boolean isEarlierWithoutCommonStart(AdoptedRecordsResponse first, AdoptedRecordsResponse second) {
        boolean disjoint = first.getOriginEndOffset() <= estimateOriginStart(second)
                || second.getOriginEndOffset() <= estimateOriginStart(first);
        boolean usesCounts = (disjoint && hasRecord(first) && hasRecord(second))
                || first.getFirstTimestamp() == second.getFirstTimestamp();
        return usesCounts
                ? estimateOriginStart(first) < estimateOriginStart(second)
                : first.getFirstTimestamp() < second.getFirstTimestamp();
    }

    private AdoptedRecordsResponse continueSearch(
            String peer, AdoptedRecordsResponse scan, AdoptedRecordsResponse searched) throws IOException {
        if (!hasRecord(scan)) {
            return scan;
        }
        return peers.sendRequest(
                peer,
                probeRequest.toBuilder()
                        .setOffset(scan.getNextOffset())
                        .setSearchedTimestamp(searched.getFirstTimestamp())
                        .setSearchedChecksum(searched.getFirstRecordChecksum())
                        .build());
    }

    private static boolean describeSameRecord(AdoptedRecordsResponse first, AdoptedRecordsResponse second) {
        return hasRecord(first)
                && hasRecord(second)
                && first.getFirstRecordChecksum() == second.getFirstRecordChecksum()
                && first.getFirstTimestamp() == second.getFirstTimestamp();
    }

    private static boolean hasRecord(AdoptedRecordsResponse response) {
        return response.getNextOffset() < response.getCopyEndOffset();
    }

    private static long estimateOriginStart(AdoptedRecordsResponse response) {
        return response.getOriginEndOffset() - (response.getCopyEndOffset() - response.getNextOffset());
    }
}
