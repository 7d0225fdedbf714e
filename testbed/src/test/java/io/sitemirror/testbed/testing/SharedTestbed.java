package io.sitemirror.testbed.testing;

import io.sitemirror.testbed.launcher.ProcessUsage;
import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import io.sitemirror.testbed.shaper.LinkShape;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Supplies one running {@link Testbed} per test JVM as a parameter. It has one broker and two workers per site, and East
 * runs the oldest supported Kafka. Its logs remain in {@code target/shared-testbed} until the next run.
 *
 * <p>Tests use {@link UsesTestbed} or {@link InjectsFaults}, choose unique topic and group names, and never close it.
 */
final class SharedTestbed extends TypeBasedParameterResolver<Testbed> implements AfterEachCallback {
    static final String LOCK = "shared-testbed";

    private record Fixture(Testbed testbed, Map<String, LinkShape> initialShapes, String initialConfig)
            implements AutoCloseable {
        void revertFaults() throws IOException {
            if (!Files.readString(testbed.getConfigFile()).equals(initialConfig)) {
                Files.writeString(testbed.getConfigFile(), initialConfig);
            }
            initialShapes.forEach(testbed::setLinkShape);
            for (ProcessUsage process : testbed.getProcessUsage()) {
                if (process.role() == Role.BROKER) {
                    testbed.resumeBroker(process.site(), process.index());
                } else if (process.role() == Role.WORKER) {
                    testbed.resumeWorker(process.site(), process.index());
                }
            }
            Testbed.SITES.forEach(testbed::healSite);
            Testbed.SITES.forEach(testbed::startSite);
        }

        @Override
        public void close() {
            testbed.close();
            // The tests with testbeds of their own run next, and start about 60 JVMs.
            testbed.createClassArchives();
        }
    }

    @Override
    public Testbed resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return getFixture(context).testbed();
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        if (AnnotationSupport.isAnnotated(context.getRequiredTestClass(), InjectsFaults.class)) {
            getFixture(context).revertFaults();
        }
    }

    private static Fixture getFixture(ExtensionContext context) {
        return context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .getOrComputeIfAbsent(LOCK, unused -> startFixture(), Fixture.class);
    }

    private static Fixture startFixture() {
        Testbed testbed = Testbed.start(TestbedOptions.builder(Path.of("target", LOCK))
                .brokerVersion(Testbed.EAST, TestbedOptions.OLDEST_BROKER_VERSION)
                .workerYaml("groups: {copy-metadata: ['.*-with-metadata']}")
                .build());
        try {
            return new Fixture(
                    testbed,
                    Testbed.SITES.stream().collect(Collectors.toMap(site -> site, testbed::getLinkShape)),
                    Files.readString(testbed.getConfigFile()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
