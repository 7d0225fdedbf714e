package io.sitemirror.testbed.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The machines of a testbed that spans hosts, read from lines of the form {@code SITE ROLE HOST...}. Each role has a
 * fixed port, so a host runs at most one process of each role.
 */
final class HostInventory {
    private static final Map<String, Role> ROLES = Map.of(
            "controller", Role.CONTROLLER,
            "broker", Role.BROKER,
            "worker", Role.WORKER,
            "checkpoint-worker", Role.CHECKPOINT_WORKER);
    private static final Map<Role, Integer> PORTS =
            Map.of(Role.BROKER, 9092, Role.CONTROLLER, 9093, Role.WORKER, 7400, Role.CHECKPOINT_WORKER, 8083);
    private static final int MAX_SEED_COUNT = 3;

    private record Entry(Node node, String host) {}

    private final List<Entry> entries = new ArrayList<>();

    private HostInventory() {}

    static HostInventory readFile(Path file) {
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read --hosts " + file + ": " + e, e);
        }
        HostInventory inventory = new HostInventory();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replaceAll("^\\uFEFF|#.*", "").strip();
            if (!line.isEmpty()) {
                inventory.addLine(line, file + ":" + (index + 1));
            }
        }
        for (String site : Testbed.SITES) {
            for (Role role : List.of(Role.CONTROLLER, Role.BROKER, Role.WORKER)) {
                if (inventory.listAddresses(site, role).isEmpty()) {
                    throw new IllegalArgumentException(
                            file + " has no line '" + site + " " + role.name().toLowerCase(Locale.ROOT) + " HOST...'");
                }
            }
        }
        return inventory;
    }

    List<Node> listNodesOn(String host) {
        return entries.stream()
                .filter(entry -> entry.host().equalsIgnoreCase(host))
                .map(Entry::node)
                .toList();
    }

    /** Returns {@code HOST:PORT} of the site's nodes of one role, by node index. */
    List<String> listAddresses(String site, Role role) {
        return entries.stream()
                .filter(entry ->
                        entry.node().role() == role && entry.node().site().equals(site))
                .map(entry -> entry.host() + ":" + PORTS.get(role))
                .toList();
    }

    String getAddress(Node node) {
        return listAddresses(node.site(), node.role()).get(node.index());
    }

    List<String> listSeedWorkers(String site) {
        return listAddresses(site, Role.WORKER).stream().limit(MAX_SEED_COUNT).toList();
    }

    String getBootstrapServers(String site) {
        return listAddresses(site, Role.BROKER).stream().limit(MAX_SEED_COUNT).collect(Collectors.joining(","));
    }

    private void addLine(String line, String location) {
        List<String> words = List.of(line.toLowerCase(Locale.ROOT).split("\\s+"));
        String site = words.get(0);
        Role role = words.size() < 3 ? null : ROLES.get(words.get(1));
        if (role == null || !Testbed.SITES.contains(site)) {
            throw new IllegalArgumentException(location
                    + ": expected 'north|east|harbor controller|broker|worker|checkpoint-worker HOST...', found '"
                    + line + "'");
        }
        for (String host : words.subList(2, words.size())) {
            if (!host.matches("[a-z0-9._-]+")) {
                throw new IllegalArgumentException(
                        location + ": expected a host name or IPv4 address without a port, found '" + host + "'");
            }
            if (listNodesOn(host).stream().anyMatch(node -> node.role() == role)) {
                throw new IllegalArgumentException(location + ": host " + host + " already runs a " + words.get(1));
            }
            entries.add(new Entry(new Node(role, site, listAddresses(site, role).size()), host));
        }
    }
}
