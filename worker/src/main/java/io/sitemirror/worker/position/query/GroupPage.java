package io.sitemirror.worker.position.query;

import io.sitemirror.worker.proto.PositionsRequest;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The part of all groups that one request of a {@link PagedQuery} selects. A worker describes a page on the thread that
 * translates positions, so its size bounds their delay. All sites assign a group to the same page.
 *
 * @param count the number of pages, or 0 if the command does not ask for further pages
 */
public record GroupPage(int index, int count) {
    /** The most groups that one worker describes per request. */
    static final int MAX_GROUP_COUNT = 4_000;

    /** Leaves room for uneven pages, and for groups that start during the query. */
    private static final int TARGET_GROUP_COUNT = 3_000;

    public static GroupPage of(PositionsRequest request) {
        return new GroupPage(request.getPageIndex(), request.getPageCount());
    }

    /** The shard of a group depends on the same hash code, so the page takes other bits of it. */
    public boolean contains(String group) {
        return count <= 1 || ((group.hashCode() * 0x9E3779B9) >>> Byte.SIZE) % count == index;
    }

    /** The groups of this page that {@code selector} accepts are described, unless {@code requiredCount} is above 0. */
    public record Selection(Predicate<String> selector, int requiredCount) {}

    /**
     * Matches {@code pattern} with {@code names}, which are those of this page. If a sample shows that far too many match, the
     * others are left to the smaller pages, because matching them all would delay the positions for seconds.
     */
    public Selection selectGroups(String pattern, GroupMatcher matcher, Supplier<List<String>> names) {
        List<String> allNames = count <= 0 ? List.of() : names.get();
        if (allNames.size() > 2 * MAX_GROUP_COUNT
                && GroupMatcher.parseGroupIds(pattern).isEmpty()) {
            List<String> sample = allNames.subList(0, MAX_GROUP_COUNT);
            long sampleCount = sample.stream()
                    .filter(matcher.selectGroups(pattern, () -> sample))
                    .count();
            long estimatedCount = sampleCount * allNames.size() / sample.size();
            if (estimatedCount > 2 * MAX_GROUP_COUNT) {
                return new Selection(name -> false, findRequiredCount(() -> estimatedCount));
            }
        }
        Predicate<String> selector = matcher.selectGroups(pattern, count <= 0 ? names : () -> allNames);
        return new Selection(
                selector,
                findRequiredCount(() -> allNames.stream().filter(selector).count()));
    }

    /** Returns the page count that is needed if a worker has {@code selectedGroups} in this page, or 0 if this one suffices. */
    public int findRequiredCount(LongSupplier selectedGroups) {
        long groupCount = count <= 0 ? 0 : selectedGroups.getAsLong();
        return groupCount <= MAX_GROUP_COUNT
                ? 0
                : (int) Math.min(Integer.MAX_VALUE, groupCount * count / TARGET_GROUP_COUNT + 1);
    }
}
