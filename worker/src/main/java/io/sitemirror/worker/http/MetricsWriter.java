package io.sitemirror.worker.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Collects the metrics of one scrape, and writes them in the Prometheus text format. */
public final class MetricsWriter {
    private static final String PREFIX = "sitemirror_";

    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    private final Labels commonLabels;

    public MetricsWriter(Labels commonLabels) {
        this.commonLabels = commonLabels;
    }

    public <T> Series<T> createSeries(Collection<T> elements, Function<T, Labels> labels) {
        return new Series<>(elements, labels);
    }

    /** Adds the heap and CPU use of this process, with names that start with {@code role}. */
    public void addProcess(String role) {
        createSeries(List.of(Runtime.getRuntime()), runtime -> Labels.EMPTY)
                .addGauge(role + "_heap_used_bytes", "Used Java heap.", runtime ->
                        (double) (runtime.totalMemory() - runtime.freeMemory()))
                .addCounter(
                        role + "_cpu_seconds",
                        "CPU time of the process.",
                        runtime -> ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .map(duration -> duration.toMillis() / 1e3)
                                .orElse(Double.NaN));
    }

    public Response createResponse() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
    }

    /** Metrics that have one time series per element. */
    public final class Series<T> {
        private final Collection<T> elements;
        private final Function<T, Labels> labels;

        private Series(Collection<T> elements, Function<T, Labels> labels) {
            this.elements = elements;
            this.labels = labels.andThen(commonLabels::merge);
        }

        public Series<T> addGauge(String name, String help, ToDoubleFunction<T> value) {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(PREFIX + name).help(help);
            elements.forEach(element -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(labels.apply(element))
                    .value(value.applyAsDouble(element))
                    .build()));
            snapshots.metricSnapshot(gauge.build());
            return this;
        }

        public Series<T> addCounter(String name, String help, ToDoubleFunction<T> value) {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(PREFIX + name).help(help);
            elements.forEach(element -> counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(labels.apply(element))
                    .value(value.applyAsDouble(element))
                    .build()));
            snapshots.metricSnapshot(counter.build());
            return this;
        }
    }
}
