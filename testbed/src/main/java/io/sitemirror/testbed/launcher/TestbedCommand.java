package io.sitemirror.testbed.launcher;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.sitemirror.testbed.shaper.ByteCounts;
import io.sitemirror.testbed.shaper.LinkShape;
import io.sitemirror.worker.config.BitRate;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The {@code testbed} command. Every subcommand in this class attaches to the testbed in {@code --dir}. */
@Command(
        name = "testbed",
        description = "Run three local Kafka sites and inject faults.",
        synopsisSubcommandLabel = "SUBCOMMAND",
        subcommands = {UpCommand.class, ConfigureHostsCommand.class, StartHostCommand.class})
public final class TestbedCommand {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "D",
            scope = ScopeType.INHERIT,
            description = "The testbed's directory (required).")
    private Optional<Path> directory = Optional.empty();

    static final class SiteConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return text.strip().toLowerCase(Locale.ROOT);
        }
    }

    static final class LossConverter implements ITypeConverter<Double> {
        @Override
        public Double convert(String text) {
            if (!text.strip().matches("0|\\d*\\.?\\d+ *%")) {
                throw new TypeConversionException(
                        "expected a percentage with its sign, such as 0.5%, found '" + text + "'");
            }
            return Double.parseDouble(text.replace("%", "")) / 100;
        }
    }

    static final class SiteArgument {
        @Parameters(
                index = "0",
                paramLabel = "SITE",
                converter = SiteConverter.class,
                description = "north, east or harbor")
        String name;
    }

    static final class NodeArguments {
        @Mixin
        SiteArgument site;

        @Parameters(index = "1", paramLabel = "INDEX", description = "Starts at 0.")
        int index;
    }

    @Command(name = "cut", description = "Silently drop a site's links.")
    void cutSite(
            @Mixin SiteArgument site,
            @Option(
                            names = "--to",
                            paramLabel = "PEER",
                            converter = SiteConverter.class,
                            description = "Drop only the traffic from SITE to PEER.")
                    Optional<String> peer,
            @Option(names = "--both-directions", description = "With --to, also drop the traffic from PEER to SITE.")
                    boolean bothDirections) {
        Testbed testbed = attachRunningTestbed();
        peer.ifPresentOrElse(toSite -> testbed.cutDirection(site.name, toSite), () -> testbed.cutSite(site.name));
        peer.filter(unused -> bothDirections).ifPresent(fromSite -> testbed.cutDirection(fromSite, site.name));
    }

    @Command(name = "heal", description = "Restore a site's links.")
    void healSite(@Mixin SiteArgument site) {
        attachRunningTestbed().healSite(site.name);
    }

    @Command(name = "shape", description = "Change and print a site's link; north and east share one.")
    void shapeLink(
            @Mixin SiteArgument site,
            @Option(names = "--rtt", paramLabel = "TIME", description = "Round-trip time, such as 180ms.")
                    Optional<Duration> roundTrip,
            @Option(
                            names = "--rate",
                            paramLabel = "RATE",
                            description = "Capacity per direction, such as 1Gbit, or 'none'.")
                    Optional<BitRate> rate,
            @Option(
                            names = "--loss",
                            paramLabel = "PERCENT",
                            converter = LossConverter.class,
                            description = "Packet loss, such as 0.5%%.")
                    Optional<Double> lossRatio,
            @Option(names = "--cross-traffic", paramLabel = "RATE", description = "Capacity that other traffic uses.")
                    Optional<BitRate> crossTraffic) {
        Testbed testbed = attachRunningTestbed();
        LinkShape current = testbed.getLinkShape(site.name);
        LinkShape shape = new LinkShape(
                roundTrip.map(current::withRoundTrip).orElse(current).roundTripMicros(),
                rate.map(BitRate::bitsPerSecond).orElse(current.rateBitsPerSecond()),
                lossRatio.orElse(current.lossRatio()),
                crossTraffic.map(BitRate::bitsPerSecond).orElse(current.crossTrafficBitsPerSecond()));
        testbed.setLinkShape(site.name, shape);
        getOutput()
                .printf(
                        Locale.ROOT,
                        "rtt=%.1fms rate=%s loss=%.3f%% cross-traffic=%s%n",
                        shape.roundTripMicros() / 1e3,
                        shape.rateBitsPerSecond() == 0 ? "none" : new BitRate(shape.rateBitsPerSecond()),
                        shape.lossRatio() * 100,
                        new BitRate(shape.crossTrafficBitsPerSecond()));
    }

    @Command(name = "kill-worker", description = "Send SIGKILL to a worker.")
    void killWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().killWorker(node.site.name, node.index);
    }

    @Command(name = "stop-worker", description = "Send SIGTERM to a worker and wait for its exit.")
    void stopWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().stopWorker(node.site.name, node.index);
    }

    @Command(name = "start-worker", description = "Start a worker.")
    void startWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().startWorker(node.site.name, node.index);
    }

    @Command(name = "pause-worker", description = "Send SIGSTOP to a worker.")
    void pauseWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().pauseWorker(node.site.name, node.index);
    }

    @Command(name = "resume-worker", description = "Send SIGCONT to a worker.")
    void resumeWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().resumeWorker(node.site.name, node.index);
    }

    @Command(name = "cut-worker", description = "Cut a worker off from its own site's brokers.")
    void cutWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().cutWorker(node.site.name, node.index);
    }

    @Command(name = "heal-worker", description = "Restore a worker's access to its brokers.")
    void healWorker(@Mixin NodeArguments node) {
        attachRunningTestbed().healWorker(node.site.name, node.index);
    }

    @Command(name = "kill-broker", description = "Send SIGKILL to a broker.")
    void killBroker(@Mixin NodeArguments node) {
        attachRunningTestbed().killBroker(node.site.name, node.index);
    }

    @Command(name = "wipe-broker", description = "Kill a broker and delete its data.")
    void wipeBroker(@Mixin NodeArguments node) {
        attachRunningTestbed().wipeBroker(node.site.name, node.index);
    }

    @Command(name = "start-broker", description = "Start a broker.")
    void startBroker(@Mixin NodeArguments node) {
        attachRunningTestbed().startBroker(node.site.name, node.index);
    }

    @Command(name = "pause-broker", description = "Send SIGSTOP to a broker.")
    void pauseBroker(@Mixin NodeArguments node) {
        attachRunningTestbed().pauseBroker(node.site.name, node.index);
    }

    @Command(name = "resume-broker", description = "Send SIGCONT to a broker.")
    void resumeBroker(@Mixin NodeArguments node) {
        attachRunningTestbed().resumeBroker(node.site.name, node.index);
    }

    @Command(name = "kill-gateway", description = "Send SIGKILL to a gateway.")
    void killGateway(@Parameters(paramLabel = "INDEX", description = "Starts at 0.") int index) {
        attachRunningTestbed().killGateway(index);
    }

    @Command(name = "start-gateway", description = "Start a gateway.")
    void startGateway(@Parameters(paramLabel = "INDEX", description = "Starts at 0.") int index) {
        attachRunningTestbed().startGateway(index);
    }

    @Command(name = "stop-site", description = "Cut a site's links and kill all its processes.")
    void stopSite(@Mixin SiteArgument site) {
        attachRunningTestbed().stopSite(site.name);
    }

    @Command(name = "start-site", description = "Restart a site with its disks.")
    void startSite(@Mixin SiteArgument site) {
        attachRunningTestbed().startSite(site.name);
    }

    @Command(name = "link-bytes", description = "Print the cumulative bytes that the shaper carried.")
    void printLinkBytes(
            @Parameters(index = "0", paramLabel = "FROM", converter = SiteConverter.class) String fromSite,
            @Parameters(index = "1", paramLabel = "TO", converter = SiteConverter.class) String toSite,
            @Option(
                            names = "--json",
                            description = "Print payload_bytes and wire_bytes, which includes TCP/IP overhead.")
                    boolean json) {
        ByteCounts counts = attachRunningTestbed().getLinkBytes(fromSite, toSite);
        getOutput().println(json ? formatJson(counts) : String.valueOf(counts.payloadBytes()));
    }

    @Command(name = "processes", description = "List the running processes.")
    void printProcesses(@Option(names = "--json", description = "Print JSON.") boolean json) {
        Testbed testbed = Testbed.attach(getDirectory());
        if (json) {
            getOutput().println(formatJson(testbed.getProcessUsage()));
            return;
        }
        for (ProcessUsage usage : testbed.getProcessUsage()) {
            getOutput()
                    .printf(
                            Locale.ROOT,
                            "%-27s pid %-8d cpu %7.1f s  rss %5d MB%s%n",
                            new Node(usage.role(), usage.site(), usage.index()),
                            usage.pid(),
                            usage.cpuNanos() / 1e9,
                            usage.rssBytes() / 1_000_000,
                            switch (usage.role()) {
                                case WORKER -> "  " + testbed.getWorkerHttpUri(usage.site(), usage.index());
                                case GATEWAY -> "  " + testbed.getGatewayHttpUri(usage.index());
                                default -> "";
                            });
        }
    }

    @Command(name = "down", description = "Stop every process that 'up' started, and delete the brokers' data.")
    void stopTestbed() {
        Testbed.attach(getDirectory()).close();
    }

    Path getDirectory() {
        return directory.orElseThrow(() -> new IllegalArgumentException("missing required option --dir"));
    }

    PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    private Testbed attachRunningTestbed() {
        Testbed testbed = Testbed.attach(getDirectory());
        if (testbed.getProcessUsage().isEmpty()) {
            throw new IllegalArgumentException(
                    "the testbed in " + getDirectory() + " is not running; start it with 'testbed up'");
        }
        return testbed;
    }

    private static String formatJson(Object value) {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .valueToTree(value)
                .toString();
    }
}
