package io.sitemirror.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.status.Json;

/** The answer to an HTTP request. */
public record Response(int statusCode, String contentType, byte[] body) {
    public static Response ofText(int statusCode, String text) {
        return new Response(statusCode, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }

    public static Response ofJson(Object report) {
        return new Response(200, "application/json", Json.encode(report));
    }
}
