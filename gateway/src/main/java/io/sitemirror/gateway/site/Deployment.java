package io.sitemirror.gateway.site;

import io.sitemirror.worker.config.BrokerCredentialsReloader;
import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.ConfigReloader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.route.RouteSecurity;
import io.sitemirror.worker.route.SmallTopic;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;

/** The configuration file as each site reads it, with that site's secrets, because a gateway connects to several. Thread-safe. */
public final class Deployment {
    private static final String REMOVED_PROBLEM = "route_removed";

    private final Map<String, Site> sites = new ConcurrentHashMap<>();
    private final Path configFile;
    private final Function<MirrorConfig, Collection<String>> selectSites;
    private volatile MirrorConfig sharedConfig;
    private volatile List<String> selectedSites;

    /** Uses all sites. */
    public Deployment(Path configFile) {
        this(configFile, config -> config.sites().keySet());
    }

    private Deployment(Path configFile, Function<MirrorConfig, Collection<String>> selectSites) {
        this.configFile = configFile;
        this.selectSites = selectSites;
        sharedConfig = ConfigReader.read(configFile, null);
        selectedSites = List.copyOf(selectSites.apply(sharedConfig));
        selectedSites.forEach(this::loadSite);
    }

    /**
     * Uses the sites of a route, so that the secrets of the others need not exist.
     *
     * @throws InvalidConfigException if the file is invalid for one of them
     */
    public static Deployment readForRoute(Path configFile, String routeName) {
        return new Deployment(configFile, config -> config.getRoute(routeName).sites());
    }

    /** Returns the settings that are equal at all sites. */
    public MirrorConfig getSharedConfig() {
        return sharedConfig;
    }

    /** Returns the sites in use. */
    public List<String> listSites() {
        return selectedSites;
    }

    /** Returns the client factory of each site in use. */
    public Map<String, KafkaClients> createClients() {
        Map<String, KafkaClients> clients = new LinkedHashMap<>();
        listSites().forEach(site -> clients.put(site, getClients(site)));
        return clients;
    }

    /** Returns a factory whose clients follow the renewed credentials of {@code site}. */
    public KafkaClients getClients(String site) {
        return loadSite(site).clients;
    }

    /** @throws IllegalArgumentException if {@code site} is not configured */
    public MirrorConfig getConfig(String site) {
        return observeConfig(site).get();
    }

    public ObservableValue<MirrorConfig> observeConfig(String site) {
        return loadSite(site).config;
    }

    /** Appends to a {@link SmallTopic} of {@code site}, and blocks until that is done. */
    public void appendRecords(String site, String topic, List<TopicAppender.Entry> entries) {
        Admin admin = getClients(site).createAdmin("gateway");
        try (InternalTopics topics = new InternalTopics(admin, observeConfig(site), new ProblemRegistry())) {
            new SmallTopic(topic, getClients(site), topics).appendRecords(entries);
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    /** Returns why gateways refuse the Kafka properties of the sites in use. */
    public List<Problem> checkSecurity() {
        Map<String, Map<String, String>> propertiesBySite = new LinkedHashMap<>();
        listSites()
                .forEach(site ->
                        propertiesBySite.put(site, getConfig(site).getSite(site).kafkaProperties()));
        return RouteSecurity.checkProperties(propertiesBySite);
    }

    /** Applies changes of the file and of the credentials of {@code site}. It blocks while it logs in. */
    public void pollChanges(String site) {
        Site loaded = loadSite(site);
        MirrorConfig previous = loaded.config.get();
        loaded.configReloader.pollFile();
        loaded.credentialsReloader.pollCredentials(loaded.clients::renewCredentials);
        MirrorConfig current = loaded.config.get();
        if (current.equals(previous)) {
            return;
        }
        try {
            selectedSites = List.copyOf(selectSites.apply(current));
            sharedConfig = current;
            loaded.problems.clear(REMOVED_PROBLEM, "routes");
        } catch (IllegalArgumentException e) {
            loaded.problems.report(
                    REMOVED_PROBLEM,
                    "routes",
                    "The changed configuration file lacks the gateway's route: " + e.getMessage(),
                    "Restore the route, or stop the gateway. It keeps serving, but would not start again.");
        }
    }

    /** Omits the sites that are no longer in use, for which the file may have become invalid. */
    public List<Problem> listProblems() {
        return selectedSites.stream()
                .map(sites::get)
                .filter(Objects::nonNull)
                .flatMap(site -> site.problems.getProblems().stream())
                .distinct()
                .toList();
    }

    private Site loadSite(String name) {
        Site site = sites.get(name);
        return site != null
                ? site
                : sites.computeIfAbsent(
                        MirrorConfig.findSite(name, sharedConfig.sites().keySet()),
                        found -> new Site(configFile, found));
    }

    private static final class Site {
        final ProblemRegistry problems = new ProblemRegistry();
        final ObservableValue<MirrorConfig> config;
        final ConfigReloader configReloader;
        final BrokerCredentialsReloader credentialsReloader;
        final KafkaClients clients;

        Site(Path configFile, String name) {
            config = new ObservableValue<>(ConfigReader.read(configFile, name));
            configReloader = new ConfigReloader(configFile, name, config, problems);
            credentialsReloader = new BrokerCredentialsReloader(name, config::get, problems, System::nanoTime);
            clients = new KafkaClients(config.get().getSite(name).kafkaProperties());
        }
    }
}
