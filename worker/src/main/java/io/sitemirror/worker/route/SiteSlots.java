package io.sitemirror.worker.route;

import io.sitemirror.worker.config.RouteConfig;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Numbers partition {@code p} of the origin in slot {@code s} as {@code p * slotCount + s}. A site keeps its slot after
 * its removal. A virtual partition without a local partition is a <i>placeholder</i>, which is empty until one appears.
 *
 * @param sites the site of each assigned slot
 */
public record SiteSlots(int slotCount, List<String> sites) {
    /** A prime, because round-robin assignors are unbalanced if the member count shares a factor with it. */
    public static final int DEFAULT_SLOT_COUNT = 7;

    public SiteSlots {
        sites = List.copyOf(sites);
        if (slotCount < 1 || slotCount > RouteConfig.MAX_SLOT_COUNT) {
            throw new IllegalArgumentException(
                    "slotCount must be between 1 and %d, but is %d".formatted(RouteConfig.MAX_SLOT_COUNT, slotCount));
        }
        if (sites.size() > slotCount || Set.copyOf(sites).size() < sites.size()) {
            throw new IllegalArgumentException(
                    "The sites %s need one slot each, but slotCount is %d; create a route with more slots"
                            .formatted(sites, slotCount));
        }
    }

    /** Returns these slots with the next free ones assigned to the new sites among {@code configuredSites}. */
    public SiteSlots addSites(List<String> configuredSites) {
        return new SiteSlots(
                slotCount,
                Stream.concat(sites.stream(), configuredSites.stream())
                        .distinct()
                        .toList());
    }

    /** Returns whether every partition that {@code earlier} numbers has the same number here. */
    public boolean isExtensionOf(SiteSlots earlier) {
        return slotCount == earlier.slotCount
                && sites.size() >= earlier.sites.size()
                && sites.subList(0, earlier.sites.size()).equals(earlier.sites);
    }

    public int toVirtualPartition(int slot, int originPartition) {
        return Math.addExact(Math.multiplyExact(originPartition, slotCount), slot);
    }

    public int getSlot(int virtualPartition) {
        return Math.floorMod(virtualPartition, slotCount);
    }

    public int getOriginPartition(int virtualPartition) {
        return Math.floorDiv(virtualPartition, slotCount);
    }
}
