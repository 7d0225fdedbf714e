package io.sitemirror.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.http.HttpEndpoints.GroupLookup;
import io.sitemirror.worker.http.HttpEndpoints.GroupReadiness;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.GroupMatcher;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.status.AcceptedValues;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.Readiness;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the paths of a worker. Only the start gate changes anything: it seeds declared topics. */
final class HttpRoutes {
    /** A group query can wait for an unreachable site, and must leave threads for the other paths. */
    static final int MAX_GROUP_QUERY_COUNT = 256;

    private static final class InvalidParameterException extends IOException {
        private static final long serialVersionUID = 1;

        InvalidParameterException(String message) {
            super(message);
        }
    }

    private final StatusService status;
    private final GroupLookup groupLookup;
    private final GroupReadiness groupReadiness;
    private final SiteQueries queries;
    private final Semaphore groupQueries = new Semaphore(MAX_GROUP_QUERY_COUNT);

    HttpRoutes(StatusService status, GroupLookup groupLookup, GroupReadiness groupReadiness, SiteQueries queries) {
        this.queries = queries;
        this.status = status;
        this.groupLookup = groupLookup;
        this.groupReadiness = groupReadiness;
    }

    Response createResponse(URI uri) {
        try {
            return routeRequest(uri);
        } catch (InvalidParameterException e) {
            return Response.ofText(400, ProblemRegistry.escapeControlCharacters(String.valueOf(e.getMessage())));
        } catch (IOException e) {
            return Response.ofText(503, String.valueOf(e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Response.ofText(503, "The worker is stopping.");
        }
    }

    private Response routeRequest(URI uri) throws IOException, InterruptedException {
        return switch (uri.getPath()) {
            case "/" -> readResource("index.html", "text/html");
            case "/status.js", "/charts.js" -> readResource(uri.getPath().substring(1), "text/javascript");
            case "/status.css" -> readResource("status.css", "text/css");
            case "/live" -> Response.ofText(200, "ok");
            case "/health" -> checkHealth();
            case "/ready" -> getParameters(uri, "group").isEmpty() ? checkSiteReadiness(uri) : checkGroupReadiness(uri);
            case "/overview" -> Response.ofJson(queries.describeSite());
            case "/status" -> Response.ofJson(status.collectSiteStatus().join());
            case "/positions" -> {
                List<String> groupIds = getParameters(uri, "group");
                yield groupIds.size() == 1
                        ? Response.ofJson(groupLookup.findPositions(groupIds.get(0)))
                        : Response.ofText(400, "Expected exactly one 'group' parameter.");
            }
            case "/metrics" ->
                MetricsPage.render(
                        status.getSite(),
                        status.getConfig().getOtherSites(status.getSite()),
                        status.isMember(),
                        status.getLinkBudgets(),
                        status.createWorkerReport(),
                        queries.getExportedAudits());
            default ->
                Response.ofText(
                        404,
                        "Unknown path. Available: / /live /health /ready /status /overview /positions?group=ID /metrics");
        };
    }

    private Response checkHealth() {
        if (!status.isMember()) {
            return Response.ofText(503, "The worker has not joined its site's worker group.");
        }
        return status.reachesCoordinator()
                ? Response.ofText(200, "ok")
                : Response.ofText(
                        503, "The worker cannot reach its group coordinator; `sitemirror status` names the cause.");
    }

    private static Response createReadinessResponse(List<String> failures, List<String> warnings, int failureCode) {
        String details = (failures.isEmpty() ? warnings : failures)
                .stream().map(ProblemRegistry::escapeControlCharacters).collect(Collectors.joining("\n"));
        return failures.isEmpty()
                ? Response.ofText(200, ("ready\n" + details).strip())
                : Response.ofText(failureCode, details);
    }

    private Response checkSiteReadiness(URI uri) throws IOException, InterruptedException {
        Readiness readiness = status.assessReadiness(
                getParameters(uri, "ignore"), parseAccepted(uri, EnumSet.allOf(Readiness.Condition.class)));
        Set<String> unawaitedSites = new TreeSet<>(readiness.getExcludedSites());
        unawaitedSites.addAll(status.getConfig().lostSites());
        if (!unawaitedSites.isEmpty() && readiness.getFailures().isEmpty()) {
            Map<String, Integer> groupCounts = queries.countStrandedGroups();
            unawaitedSites.forEach(site -> readiness.checkStrandedGroups(site, groupCounts.getOrDefault(site, 0)));
        }
        return createReadinessResponse(readiness.getFailures(), readiness.getExclusions(), 503);
    }

    private Response checkGroupReadiness(URI uri) throws IOException, InterruptedException {
        Set<FailoverReport.State> acceptedStates = parseAccepted(uri, FailoverReport.DECISION_STATES);
        MoveRequest request = new MoveRequest(
                MoveRequest.Mode.START_GATE,
                Objects.requireNonNull(findPattern(uri, "group")),
                null,
                findPattern(uri, "topics"),
                acceptedStates);
        if (!groupQueries.tryAcquire()) {
            return Response.ofText(503, MAX_GROUP_QUERY_COUNT + " group queries are in progress; retry.");
        }
        try {
            FailoverReport report = groupReadiness.checkGroups(request);
            if (report.groups().isEmpty()
                    && report.unreachableSites().isEmpty()
                    && !acceptedStates.contains(FailoverReport.State.NO_POSITION)
                    && queries.areGroupsNew(request.groupPattern())) {
                return createReadinessResponse(
                        List.of(),
                        List.of(
                                "Group " + request.groupPattern()
                                        + " is new at all sites, or is a rehearsal. Where it has no offset, it starts by its reset policy."),
                        503);
            }
            boolean excluded = report.groups().isEmpty()
                    && !GroupMatcher.listNamedGroups(request.groupPattern()).stream()
                            .allMatch(status.getConfig().groups()::isIncluded);
            return createReadinessResponse(
                    report.listReadinessFailures(acceptedStates),
                    report.listReadinessWarnings(),
                    excluded || report.needsDecision(acceptedStates) ? 409 : 503);
        } finally {
            groupQueries.release();
        }
    }

    private static <T extends Enum<T>> Set<T> parseAccepted(URI uri, Set<T> choices) throws InvalidParameterException {
        try {
            return AcceptedValues.parseValues(getParameters(uri, "accept"), choices);
        } catch (IllegalArgumentException e) {
            throw new InvalidParameterException(String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable String findPattern(URI uri, String name) throws InvalidParameterException {
        List<String> patterns = getParameters(uri, name);
        if (patterns.size() > 1) {
            throw new InvalidParameterException(
                    "Expected at most one '" + name + "' parameter; join patterns with '|'.");
        }
        try {
            return patterns.isEmpty() ? null : new NamePattern(patterns.get(0)).toString();
        } catch (IllegalArgumentException e) {
            throw new InvalidParameterException("Invalid '" + name + "' pattern: " + e.getMessage());
        }
    }

    private static List<String> getParameters(URI uri, String name) {
        return Arrays.stream(Objects.requireNonNullElse(uri.getRawQuery(), "").split("&"))
                .filter(parameter -> parameter.startsWith(name + "="))
                .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
                .toList();
    }

    private static Response readResource(String name, String mediaType) throws IOException {
        try (InputStream input = Objects.requireNonNull(HttpEndpoints.class.getResourceAsStream(name), name)) {
            return new Response(200, mediaType + "; charset=utf-8", input.readAllBytes());
        }
    }
}
