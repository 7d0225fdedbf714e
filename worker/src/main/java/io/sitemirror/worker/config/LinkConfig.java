package io.sitemirror.worker.config;

import java.util.List;

/** A budget per direction, owned by {@code site} and shared by all traffic between it and its {@code peers}. */
public record LinkConfig(String site, List<String> peers, BitRate budget) {}
