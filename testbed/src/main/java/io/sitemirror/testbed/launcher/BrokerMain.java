package io.sitemirror.testbed.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/**
 * Formats a broker's storage if it is empty and then runs the broker, which saves one JVM start. It uses reflection
 * because it runs with any broker version. The arguments are the properties file and the cluster ID.
 */
public final class BrokerMain {
    private BrokerMain() {}

    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(Path.of(arguments[0]))) {
            properties.load(input);
        }
        if (!Files.exists(Path.of(properties.getProperty("log.dirs", ""), "meta.properties"))) {
            formatStorage(arguments[0], arguments[1]);
        }
        Class.forName("kafka.Kafka").getMethod("main", String[].class).invoke(null, (Object)
                new String[] {arguments[0]});
    }

    private static void formatStorage(String propertiesFile, String clusterId) throws ReflectiveOperationException {
        String[] formatArguments = {
            "format", "--ignore-formatted", "--config", propertiesFile, "--cluster-id=" + clusterId
        };
        int exitCode = (int) Class.forName("kafka.tools.StorageTool")
                .getMethod("execute", String[].class, PrintStream.class)
                .invoke(null, formatArguments, System.out);
        if (exitCode != 0) {
            System.exit(exitCode);
        }
    }
}
