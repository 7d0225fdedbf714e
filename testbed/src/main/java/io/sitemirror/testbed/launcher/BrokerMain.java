package io.sitemirror.testbed.launcher;

import java.io.PrintStream;

/**
 * Formats a broker's storage if it is empty and then runs the broker, which saves one JVM start. It uses reflection
 * because it runs with any broker version. The arguments are the properties file and the cluster ID.
 */
public final class BrokerMain {
    private BrokerMain() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        String[] formatArguments = {
            "format", "--ignore-formatted", "--config", arguments[0], "--cluster-id=" + arguments[1]
        };
        int exitCode = (int) Class.forName("kafka.tools.StorageTool")
                .getMethod("execute", String[].class, PrintStream.class)
                .invoke(null, formatArguments, System.out);
        if (exitCode != 0) {
            System.exit(exitCode);
        }
        Class.forName("kafka.Kafka").getMethod("main", String[].class).invoke(null, (Object)
                new String[] {arguments[0]});
    }
}
