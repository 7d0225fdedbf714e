package io.sitemirror.gateway;

import io.sitemirror.worker.status.Problem;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of a gateway's {@code /status}.
 *
 * @param generation 0 if no site has named one, in which case {@code activeSite} is null
 * @param unreadyReason null if the gateway serves clients
 * @param reachableSites by site, whether its brokers answer
 */
public record GatewayStatus(
        String route,
        int generation,
        @Nullable String activeSite,
        @Nullable String unreadyReason,
        Map<String, Boolean> reachableSites,
        List<Problem> problems) {}
