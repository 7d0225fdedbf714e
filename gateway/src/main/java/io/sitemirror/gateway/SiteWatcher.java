package io.sitemirror.gateway;

import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.worker.route.RouteSecurity;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Keeps one site's credentials current, and checks that its brokers answer and that its ACLs hold through a gateway. */
final class SiteWatcher implements AutoCloseable {
    private static final String UNREACHABLE_PROBLEM = "site_unreachable";
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    /** A listing of all ACLs can have megabytes, so the interval after one is this multiple of its duration, within the bounds. */
    private static final int ACL_INTERVAL_FACTOR = 20;

    private static final Duration MIN_ACL_INTERVAL = Duration.ofMillis(200);
    private static final Duration MAX_ACL_INTERVAL = Duration.ofSeconds(5);

    private static final Duration CERTIFICATE_INTERVAL = Duration.ofSeconds(30);
    private static final int PROBE_TIMEOUT_MS = 3_000;

    private final BackgroundThread thread;
    private final BackgroundThread aclThread;
    private final Deployment deployment;
    private final String site;
    private final ProblemRegistry problems;
    private final Runnable onVerdict;
    private final Admin admin;
    private final BrokerSecurity security;
    private volatile @Nullable String refusal;
    private volatile boolean reachable;
    private volatile boolean aclsListed = true;
    private long certificateCheckDueNanos = System.nanoTime();

    /** {@code onVerdict} runs whenever {@link #getRefusal} has changed. */
    SiteWatcher(Deployment deployment, String site, ProblemRegistry problems, Runnable onVerdict) {
        this.deployment = deployment;
        this.site = site;
        this.problems = problems;
        this.onVerdict = onVerdict;
        refusal = "The brokers of site " + site + " have not answered yet.";
        security = BrokerSecurity.fromProperties(getProperties());
        admin = deployment.getClients(site).createAdmin("gateway-watch");
        thread = new BackgroundThread("gateway-watch-" + site);
        thread.start(this::checkSite, this::reportFailure);
        aclThread = new BackgroundThread("gateway-acls-" + site);
        aclThread.start(this::checkAcls, failure -> {
            aclsListed = false;
            reportFailure(failure);
        });
    }

    /** Returns why clients may not use the site, or null. A verdict lasts while the site does not answer. */
    @Nullable
    String getRefusal() {
        return refusal;
    }

    boolean isReachable() {
        return reachable;
    }

    BrokerSecurity getSecurity() {
        return security;
    }

    @Override
    public void close() {
        thread.close();
        aclThread.close();
        admin.close(Duration.ZERO);
        problems.clear(UNREACHABLE_PROBLEM, site);
        problems.clear(RouteSecurity.PROBLEM_KIND, site);
    }

    private void checkSite() {
        reloadFiles();
        TopicAdmin.getResult(admin.describeCluster(new DescribeClusterOptions().timeoutMs(PROBE_TIMEOUT_MS))
                .clusterId());
        if (aclsListed) {
            reachable = true;
            problems.clear(UNREACHABLE_PROBLEM, site);
        }
        LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
    }

    /** Kafka announces no change of an ACL, so one that names a host is not enforced until the next listing. */
    private void checkAcls() {
        long startNanos = System.nanoTime();
        applyVerdict(RouteSecurity.checkProperties(Map.of(site, getProperties())).stream()
                .findFirst()
                .or(() -> RouteSecurity.checkAcls(admin, site))
                .or(this::checkClientCertificate));
        aclsListed = true;
        long intervalNanos = ACL_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
        LockSupport.parkNanos(
                Math.max(MIN_ACL_INTERVAL.toNanos(), Math.min(intervalNanos, MAX_ACL_INTERVAL.toNanos())));
    }

    /** Each check is a new login, so an acceptance is reused for a while. */
    private Optional<Problem> checkClientCertificate() {
        if (System.nanoTime() - certificateCheckDueNanos < 0) {
            return Optional.empty();
        }
        Optional<Problem> verdict = RouteSecurity.checkClientCertificate(getProperties(), site);
        if (verdict.isEmpty()) {
            certificateCheckDueNanos = System.nanoTime() + CERTIFICATE_INTERVAL.toNanos();
        }
        return verdict;
    }

    private void reloadFiles() {
        deployment.pollChanges(site);
        if (security.tls() != null) {
            security.tls().reloadFiles(this::getProperties, site, problems);
        }
    }

    private void applyVerdict(Optional<Problem> verdict) {
        verdict.ifPresentOrElse(
                problem -> problems.report(problem.kind(), site, problem.cause(), problem.fix()),
                () -> problems.clear(RouteSecurity.PROBLEM_KIND, site));
        String previous = refusal;
        refusal = verdict.map(problem -> problem.cause() + " " + problem.fix()).orElse(null);
        if (!Objects.equals(previous, refusal)) {
            onVerdict.run();
        }
    }

    private void reportFailure(KafkaException failure) {
        reachable = false;
        problems.report(
                UNREACHABLE_PROBLEM,
                site,
                failure instanceof RetriableException
                        ? "The brokers of site " + site + " do not answer."
                        : "The brokers of site " + site + " refuse the gateway: " + failure,
                "Check the site, the network and the credentials. If the site is active and stays down, run 'sitemirror switch'.");
    }

    private Map<String, String> getProperties() {
        return deployment.getConfig(site).getSite(site).kafkaProperties();
    }
}
