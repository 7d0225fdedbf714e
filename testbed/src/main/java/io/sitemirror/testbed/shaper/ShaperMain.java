package io.sitemirror.testbed.shaper;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;

/** The shaper process. Its only argument is a JSON file that holds a {@link ShaperConfig}. */
public final class ShaperMain {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MAX_REQUEST_BYTES = 64 << 10;

    private ShaperMain() {}

    public static void main(String[] arguments) throws IOException {
        // Without this, the event loops would keep the process alive after a failed bind.
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
            cause.printStackTrace();
            System.exit(1);
        });
        ShaperConfig config = JSON.readValue(new File(arguments[0]), ShaperConfig.class);
        Shaper shaper = new Shaper(config);
        HttpServer server = HttpServer.create(ShaperConfig.createLoopbackAddress(config.controlPort()), 0);
        server.createContext(ControlRequest.PATH, exchange -> handleRequest(shaper, exchange));
        server.start();
    }

    private static void handleRequest(Shaper shaper, HttpExchange exchange) throws IOException {
        try {
            byte[] body = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES);
            sendResponse(
                    exchange,
                    HttpURLConnection.HTTP_OK,
                    JSON.readValue(body, ControlRequest.class).applyTo(shaper));
        } catch (JacksonException | IllegalArgumentException e) {
            sendResponse(exchange, HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } finally {
            exchange.close();
        }
    }

    private static void sendResponse(HttpExchange exchange, int statusCode, Object value) throws IOException {
        byte[] body = JSON.writeValueAsBytes(value);
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
    }
}
