package io.sitemirror.testbed.shaper;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;

/** Controls a shaper process. Each change is in effect when its method returns. */
public final class ShaperClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MILLIS = 60_000;

    private final URI controlUri;

    public ShaperClient(int controlPort) {
        controlUri = URI.create("http://" + ShaperConfig.LOOPBACK + ":" + controlPort + ControlRequest.PATH);
    }

    /** Cuts all traffic from and to {@code endpoint}. */
    public void cutEndpoint(String endpoint, String cause) {
        sendRequest(
                new ControlRequest.AddCuts(
                        List.of(new Cut(endpoint, Cut.ANY, cause), new Cut(Cut.ANY, endpoint, cause))),
                Boolean.class);
    }

    public void cutDirection(String from, String to, String cause) {
        sendRequest(new ControlRequest.AddCuts(List.of(new Cut(from, to, cause))), Boolean.class);
    }

    /** Removes the cuts that name {@code endpoint} and have the given {@code cause}. */
    public void healEndpoint(String endpoint, String cause) {
        sendRequest(new ControlRequest.RemoveCuts(endpoint, cause), Boolean.class);
    }

    public LinkShape getShape(String link) {
        return sendRequest(new ControlRequest.GetShape(link), LinkShape.class);
    }

    public void setShape(String link, LinkShape shape) {
        sendRequest(new ControlRequest.SetShape(link, shape), Boolean.class);
    }

    public ByteCounts getByteCounts(String from, String to) {
        return sendRequest(new ControlRequest.GetByteCounts(new Flow(from, to)), ByteCounts.class);
    }

    public TrafficSeries getTrafficSeries(List<String> fromEndpoints, List<String> toEndpoints, long sinceEpochMillis) {
        List<Flow> flows = fromEndpoints.stream()
                .flatMap(from ->
                        toEndpoints.stream().filter(to -> !to.equals(from)).map(to -> new Flow(from, to)))
                .toList();
        return sendRequest(new ControlRequest.GetTrafficSeries(flows, sinceEpochMillis), TrafficSeries.class);
    }

    private <T> T sendRequest(ControlRequest request, Class<T> responseType) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) controlUri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            connection.setDoOutput(true);
            JSON.writeValue(connection.getOutputStream(), request);
            if (connection.getResponseCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
                throw new IllegalArgumentException(JSON.readValue(connection.getErrorStream(), String.class));
            }
            return JSON.readValue(connection.getInputStream(), responseType);
        } catch (IOException e) {
            throw new UncheckedIOException("the shaper at " + controlUri + " did not respond: " + e.getMessage(), e);
        }
    }
}
