package io.sitemirror.worker.config;

/** A host name or IP address with a TCP port. */
public record HostPort(String host, int port) {
    /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. */
    public static HostPort parse(String text) {
        String address = text.strip();
        int separatorIndex = address.lastIndexOf(':');
        if (!address.matches("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):\\d{1,5}")
                || Integer.parseInt(address.substring(separatorIndex + 1)) > 65_535) {
            throw new IllegalArgumentException("expected HOST:PORT with a port of at most 65535, found '" + text + "'");
        }
        return new HostPort(
                address.substring(0, separatorIndex).replaceAll("[\\[\\]]", ""),
                Integer.parseInt(address.substring(separatorIndex + 1)));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
