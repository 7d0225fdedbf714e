package io.sitemirror.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.Documents;
import io.sitemirror.testing.ExternalPrograms;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.overview.Audit;
import io.sitemirror.worker.overview.AuditCache;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.GroupTotals;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.Section;
import io.sitemirror.worker.status.Table;
import io.sitemirror.worker.status.WorkerReporter;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site with one worker whose components report fixed figures: north is behind, east is dark. */
class HttpEndpointsIT {
    private static final WorkerInfo SELF = new WorkerInfo(new HostPort("127.0.0.1", 13), 1);
    private static final WorkerSample SAMPLE = new WorkerSample(
                    1_000,
                    List.of(new FlowStatus(
                            "north",
                            3_000,
                            2_999,
                            1,
                            7,
                            7_000,
                            123_456,
                            0,
                            42_000,
                            false,
                            Long.MAX_VALUE,
                            new CatchUpStatus(1, 32_000, 0))),
                    List.of(new CheckpointStatus("north", 20, 3, 0, 9, 800, true)),
                    List.of(new PeerTraffic("north", "records", 2, 10, 20)),
                    List.of())
            .withSizeMargins(Map.of("east", 60_000L))
            .withTimeMargins(Map.of("east", 90_000L));

    private final ProblemRegistry problems = new ProblemRegistry();
    private final Membership membership = new StaticMembership("harbor", SELF);
    private volatile HttpEndpoints.GroupReadiness groupReadiness =
            request -> createReport("billing", request.groupPattern());
    private final FixedQueries queries = new FixedQueries();
    private HttpEndpoints endpoints;

    private static final class FixedQueries implements SiteQueries {
        volatile Map<String, Integer> strandedCounts = Map.of();

        @Override
        public Views describeSite() {
            Section section = new Section(
                    "<i>title", List.of("<u>line"), new Table(List.of("Group"), List.of(List.of("<s>cell"))));
            return new Views(List.of(), List.of(section), List.of());
        }

        @Override
        public AuditCache.Snapshot getExportedAudits() {
            List<FailoverReport.Group> groups =
                    createReport("billing", "RAISED").groups();
            Audit audit = new Audit(
                    "east",
                    "harbor",
                    0,
                    List.of(),
                    0,
                    0L,
                    0,
                    List.of(),
                    List.of("orders"),
                    GroupTotals.countGroups(groups),
                    groups);
            return new AuditCache.Snapshot(List.of(audit), 3_000);
        }

        @Override
        public Map<String, Integer> countStrandedGroups() {
            return strandedCounts;
        }

        @Override
        public boolean areGroupsNew(String groupPattern) {
            return groupPattern.equals("new");
        }
    }

    @BeforeEach
    void startServer() throws IOException {
        StatusService status = new StatusService(
                "harbor",
                new ObservableValue<>(TestConfigs.createThreeSites(
                        "links: {uplink: {site: harbor, peers: [north, east], budget: 400Mbit}}")),
                null,
                membership,
                new WorkerReporter(() -> SAMPLE, problems));
        endpoints = HttpEndpoints.bind(new HostPort("127.0.0.1", 0));
        endpoints.serve(
                status,
                groupId -> new Table(List.of("Group"), List.of(List.of(groupId))),
                request -> groupReadiness.checkGroups(request),
                queries);
        problems.countLostOffsets("offsets_deleted", 1);
        problems.reportDataLoss("offsets_deleted", "north.orders-0", "Deleted.", "Raise the retention.");
        problems.report("partition_blocked", "<img src=x>-0", "Too large.", "Raise the limit.");
    }

    @AfterEach
    void stopServer() {
        endpoints.close();
    }

    @Test
    void reportsHealthAndReadiness() throws IOException {
        assertThat(sendRequest("GET /health", "localhost")).startsWith("HTTP/1.1 503");

        assignWorker();

        assertThat(sendRequest("GET /health", "localhost")).startsWith("HTTP/1.1 200");
        assertThat(sendRequest("GET /ready", "localhost"))
                .startsWith("HTTP/1.1 503")
                .contains("Positions from east are not imported yet.");
        assertThat(sendRequest("GET /ready?ignore=east", "localhost")).startsWith("HTTP/1.1 503");
        assertThat(sendRequest("GET /ready?ignore=east&accept=stalled", "localhost"))
                .startsWith("HTTP/1.1 200")
                .contains("ready\n", "1 of 3000 partitions from north are stalled", "offsets_deleted=1");
    }

    @Test
    void siteIsNotReadyWhileTheOutputOfAnUnawaitedSiteIsStranded() throws IOException {
        String request = "GET /ready?ignore=east&accept=stalled";
        assignWorker();
        queries.strandedCounts = Map.of("north", 1, "east", 0);
        assertThat(sendRequest(request, "localhost")).startsWith("HTTP/1.1 200");

        queries.strandedCounts = Map.of("east", 2);

        assertThat(sendRequest(request, "localhost"))
                .startsWith("HTTP/1.1 503")
                .contains("2 transactional groups of east", "--consistent", "accept=output_stranded");
        assertThat(sendRequest(request + ",output_stranded", "localhost"))
                .startsWith("HTTP/1.1 200")
                .contains("2 transactional groups of east");
    }

    @Test
    void startGateAdmitsANewGroupOnlyWhileAllSitesAnswer() throws IOException {
        groupReadiness = request -> new FailoverReport("harbor", List.of(), List.of());
        assertThat(sendRequest("GET /ready?group=new", "localhost"))
                .startsWith("HTTP/1.1 200")
                .contains("or is a rehearsal");
        assertThat(sendRequest("GET /ready?group=unmirrored", "localhost")).startsWith("HTTP/1.1 503");

        groupReadiness = request -> new FailoverReport("harbor", List.of("east"), List.of());

        assertThat(sendRequest("GET /ready?group=new", "localhost")).startsWith("HTTP/1.1 409");
    }

    @Test
    void workerWithoutItsCoordinatorIsAliveButNotHealthy() throws IOException {
        assignWorker();
        assertThat(sendRequest("GET /metrics", "localhost")).contains("sitemirror_worker_member{site=\"harbor\"} 1.0");

        problems.report("worker_group_unavailable", "127.0.0.1:13", "No broker answers.", "Check the brokers.");

        assertThat(sendRequest("GET /metrics", "localhost")).contains("sitemirror_worker_member{site=\"harbor\"} 0.0");
        assertThat(sendRequest("GET /health", "localhost")).startsWith("HTTP/1.1 503");
        assertThat(sendRequest("GET /live", "localhost")).startsWith("HTTP/1.1 200");
    }

    @Test
    void reportsTheReadinessOfGroupsWhileTheSiteIsNotReady() throws IOException {
        assertThat(sendRequest("GET /ready", "localhost")).startsWith("HTTP/1.1 503");
        assertThat(sendRequest("GET /ready?group=EXACT", "localhost"))
                .startsWith("HTTP/1.1 200")
                .contains("ready\nGroup billing is in state SOURCE_UNREACHABLE");
        assertThat(sendRequest("GET /ready?group=PENDING", "localhost")).startsWith("HTTP/1.1 503");
        assertThat(sendRequest("GET /ready?group=(", "localhost")).startsWith("HTTP/1.1 400");
    }

    @ParameterizedTest
    @CsvSource({"DIVERGED, diverged", "RAISED, would_skip", "absent, no_position"})
    void startGateDoesNotWaitForAStateThatLastsWhileTheSourceIsDark(String group, String state) throws IOException {
        String request = "GET /ready?group=" + group;

        assertThat(sendRequest(request, "localhost")).startsWith("HTTP/1.1 409").contains("accept=" + state);
        assertThat(sendRequest(request + "&accept=conflict", "localhost")).startsWith("HTTP/1.1 409");
        assertThat(sendRequest(request + "&accept=conflict," + state, "localhost"))
                .startsWith("HTTP/1.1 200");
        assertThat(sendRequest(request + "&accept=copy_behind", "localhost")).startsWith("HTTP/1.1 400");
    }

    /** Each query takes 200 ms, and the odd groups are pending. */
    @Test
    void concurrentStartGatesGetTheAnswersOfTheirOwnGroups() throws Exception {
        groupReadiness = request -> {
            Thread.sleep(200);
            return new FailoverReport(
                    "harbor",
                    List.of("east"),
                    IntStream.range(0, 100)
                            .filter(index -> ("app." + index).matches(request.groupPattern()))
                            .mapToObj(index -> createReport("app." + index, index % 2 == 0 ? "EXACT" : "PENDING")
                                    .groups()
                                    .get(0))
                            .toList());
        };
        List<Callable<String>> requests = IntStream.range(0, 100)
                .<Callable<String>>mapToObj(index -> () -> sendRequest("GET /ready?group=app." + index, "localhost"))
                .toList();
        ExecutorService clients = Executors.newCachedThreadPool();

        List<Future<String>> responses = clients.invokeAll(requests);

        clients.shutdown();
        for (int index = 0; index < responses.size(); index++) {
            assertThat(responses.get(index).get())
                    .startsWith(index % 2 == 0 ? "HTTP/1.1 200" : "HTTP/1.1 503")
                    .containsOnlyOnce("Group app.")
                    .contains("Group app." + index + " ");
        }
    }

    @Test
    void refusesWritesUnknownPathsAndForeignHostNames() throws IOException {
        assertThat(sendRequest("POST /status", "localhost")).startsWith("HTTP/1.1 405");
        assertThat(sendRequest("GET /HttpEndpoints.class", "localhost")).startsWith("HTTP/1.1 404");
        assertThat(sendRequest("GET /positions", "localhost")).startsWith("HTTP/1.1 400");
        assertThat(sendRequest("GET /status", "rebound.example")).startsWith("HTTP/1.1 403");
    }

    @Test
    void exportsEveryMetricThatAlertsDashboardAndReferenceUse() throws IOException {
        String metrics = sendRequest("GET /metrics", "localhost");

        assertThat(metrics)
                .contains("sitemirror_lag_seconds{origin=\"north\",site=\"harbor\"} 42.0")
                .contains("sitemirror_peer_reachable{peer=\"east\",site=\"harbor\"} 0.0")
                .contains("sitemirror_audit_groups{action=\"decide\",lost_site=\"east\",site=\"harbor\"} 1.0")
                .doesNotContain("img");
        for (String file : List.of("alerts.yaml", "grafana-dashboard.json")) {
            assertThat(Documents.findAll(Documents.read(Path.of("monitoring", file)), "(sitemirror_\\w+)"))
                    .isNotEmpty()
                    .isSubsetOf(Documents.findAll(metrics, "# HELP (\\w+)"));
        }
        Documents.assertGeneratedSection(Path.of("docs/metrics.md"), Documents.formatMetricsTable(metrics));
    }

    @Test
    void alertRulesPassTheirScenarios() throws Exception {
        assertThat(ExternalPrograms.run(List.of(
                        "promtool",
                        "test",
                        "rules",
                        Documents.ROOT.resolve("monitoring/alerts-test.yaml").toString())))
                .contains("SUCCESS");
    }

    @Test
    void statusPageRendersFiguresAndNamesAsText(@TempDir Path profileDirectory) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profileDirectory,
                "--virtual-time-budget=3000",
                "--dump-dom"));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        command.add("http://127.0.0.1:" + endpoints.getPort() + "/?group=%3Cb%3Ebilling%26x");

        assertThat(ExternalPrograms.run(command))
                .contains(
                        "Unreachable: east",
                        "<td>2,999 of 3,000</td>",
                        "<td>123,456</td>",
                        "<td>42.0 s</td>",
                        "&lt;i&gt;title",
                        "&lt;u&gt;line",
                        "<td>&lt;s&gt;cell</td>",
                        "<polyline",
                        "<meter",
                        "<td>&lt;img src=x&gt;-0</td>",
                        "<td>&lt;b&gt;billing&amp;x</td>");
    }

    /** Returns the report of a group from the dark site whose position has {@code state}, unless that is "absent". */
    private static FailoverReport createReport(String group, String state) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder()
                .addAllSites(List.of("east", "harbor"))
                .addCompleteSites("harbor");
        if (!state.equals("absent")) {
            response.addGroupsBuilder()
                    .setSite("harbor")
                    .setGroup(group)
                    .putPositionCounts(state, 1)
                    .putAgeMs("east", 60_000);
        }
        return new FailoverRun("harbor", MoveRequest.createPreview(group))
                .applyResponse(response.build(), 0, Long.MAX_VALUE);
    }

    private void assignWorker() {
        membership
                .getAssignments()
                .set(Map.of(
                        "harbor",
                        new SiteAssignment("harbor", 1, List.of(SELF), SELF, List.of(SELF), Map.of(), List.of(SELF))));
    }

    private String sendRequest(String requestLine, String host) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), endpoints.getPort())) {
            socket.getOutputStream()
                    .write((requestLine + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n")
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
