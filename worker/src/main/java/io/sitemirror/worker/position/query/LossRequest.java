package io.sitemirror.worker.position.query;

import java.util.List;

/**
 * Asks what the loss of each of {@code lostSites}, by itself, would do to the groups of {@code move}.
 *
 * @param move a preview
 * @param omittedSites sites that are not asked, and count as unreachable
 * @param transactionalOnly whether only groups with transactional checkpoints are assessed
 * @param maxGroupCount how many groups are listed per lost site; the totals cover all
 */
public record LossRequest(
        MoveRequest move,
        List<String> lostSites,
        List<String> omittedSites,
        boolean transactionalOnly,
        int maxGroupCount) {}
