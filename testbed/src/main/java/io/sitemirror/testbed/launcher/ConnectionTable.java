package io.sitemirror.testbed.launcher;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The established TCP connections to a set of ports, from Linux's {@code /proc}. */
final class ConnectionTable {
    // Field indexes and a state of /proc/net/tcp; see proc_net(5).
    private static final int REMOTE_ADDRESS = 2;
    private static final int STATE = 3;
    private static final int INODE = 9;
    private static final String ESTABLISHED = "01";
    private static final Pattern SPACES = Pattern.compile(" +");

    private final Map<String, Integer> portsBySocket = new HashMap<>();

    ConnectionTable(Set<Integer> ports) throws IOException {
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] fields = SPACES.split(line.strip(), -1);
                if (fields[STATE].equals(ESTABLISHED)) {
                    String address = fields[REMOTE_ADDRESS];
                    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
                    if (ports.contains(port)) {
                        portsBySocket.put("socket:[" + fields[INODE] + "]", port);
                    }
                }
            }
        }
    }

    /** Returns the number of connections of one process to each port to which it has any. */
    Collection<Integer> countConnections(long pid) {
        Map<Integer, Integer> countsByPort = new HashMap<>();
        for (File descriptor : Objects.requireNonNullElse(new File("/proc/" + pid + "/fd").listFiles(), new File[0])) {
            readTarget(descriptor).map(portsBySocket::get).ifPresent(port -> countsByPort.merge(port, 1, Integer::sum));
        }
        return countsByPort.values();
    }

    private static Optional<String> readTarget(File descriptor) {
        try {
            return Optional.of(Files.readSymbolicLink(descriptor.toPath()).toString());
        } catch (IOException descriptorClosed) {
            return Optional.empty();
        }
    }
}
