package io.sitemirror.worker.http;

import io.sitemirror.worker.overview.AuditCache;
import io.sitemirror.worker.status.Section;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The queries of the HTTP paths that involve a site's groups or topics. */
public interface SiteQueries {
    /** The views of {@code status} on the status page. */
    record Views(List<Section> sites, List<Section> groups, List<Section> topics) {}

    Views describeSite() throws IOException;

    /** Returns the audits that this worker exports as metrics, without waiting for new ones. */
    AuditCache.Snapshot getExportedAudits();

    /** Returns, by other site, the transactional groups whose position would be later than their output if it sent no more. */
    Map<String, Integer> countStrandedGroups() throws IOException, InterruptedException;

    /** Returns whether {@code groupPattern} names mirrored groups, and every other site confirms that it knows none of them. */
    boolean areGroupsNew(String groupPattern) throws IOException, InterruptedException;
}
