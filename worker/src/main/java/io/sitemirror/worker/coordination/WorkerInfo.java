package io.sitemirror.worker.coordination;

import io.sitemirror.worker.config.HostPort;

/**
 * A worker process.
 *
 * @param address its advertised link address, unique within the site
 * @param incarnation a random number that differs after every restart
 */
public record WorkerInfo(HostPort address, long incarnation) {}
