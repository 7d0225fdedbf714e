package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.shaper.TrafficSeries;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Plots backlog, link rate and checkpoint age through an outage, with one point per second. */
final class RecoveryPlot {
    private static final int LEFT = 70;
    private static final int WIDTH = 700;
    private static final int PANEL_HEIGHT = 120;
    private static final int PANEL_SPACING = 40;

    private final Experiment experiment;
    private final Benchmark.Outage outage;
    private final int startMs;
    private final int secondCount;
    private final StringBuilder svg = new StringBuilder();
    private int bottom;

    RecoveryPlot(Experiment experiment, Benchmark.Outage outage, int startMs) {
        this.experiment = experiment;
        this.outage = outage;
        this.startMs = startMs;
        secondCount = (experiment.getTimeMs() - startMs) / 1000;
    }

    String renderSvg() {
        addPanel("Backlog (thousand records); the outage is shaded", getMaxima(sample -> sample.backlog() / 1e3), 0);
        HarborLink link = experiment.getLink();
        if (link != null) {
            addPanel(
                    "Link rate to Harbor (Mbit/s); the budget is dashed",
                    getMegabits(link),
                    experiment.getOptions().getBudgetBitsPerSecond() / 1e6);
        }
        addPanel(
                "Highest checkpoint age (s); the bound is dashed",
                getMaxima(sample -> sample.checkpointAgeMs() / 1e3),
                HistoryChecker.MAX_CHECKPOINT_AGE_MS / 1e3);
        int stepSeconds = (int) Math.max(1, roundUp(secondCount / 10.0));
        for (int timeMs = outage.beginMs(); timeMs <= startMs + secondCount * 1000; timeMs += stepSeconds * 1000) {
            addText(toX(timeMs), bottom + 18, "middle", (timeMs - outage.beginMs()) / 1000 + " s");
        }
        return String.format(Locale.ROOT, """
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">
                <rect width="100%%" height="100%%" fill="white"/>
                %s</svg>
                """, LEFT + WIDTH + 30, bottom + 30, svg);
    }

    private double[] getMaxima(ToDoubleFunction<LagSample> metric) {
        double[] maxima = new double[secondCount];
        for (LagSample sample : experiment.getSamplesSince(startMs)) {
            int second = (sample.timeMs() - startMs) / 1000;
            if (second < secondCount) {
                maxima[second] = Math.max(maxima[second], metric.applyAsDouble(sample));
            }
        }
        return maxima;
    }

    private double[] getMegabits(HarborLink link) {
        TrafficSeries series = link.getTraffic(HarborLink.Direction.TO_HARBOR, startMs);
        long offsetMs = series.startEpochMillis() - experiment.getClock().toEpochMillis(startMs);
        double[] megabits = new double[secondCount];
        for (int index = 0; index < series.wireBytes().length; index++) {
            int second = (int) ((offsetMs + (long) index * series.intervalMillis()) / 1000);
            if (second < secondCount) {
                megabits[second] += series.wireBytes()[index] * 8 / 1e6;
            }
        }
        return megabits;
    }

    private void addPanel(String title, double[] values, double limit) {
        bottom += PANEL_SPACING + PANEL_HEIGHT;
        int top = bottom - PANEL_HEIGHT;
        double axisMaximum =
                roundUp(Math.max(Math.max(1, limit), Arrays.stream(values).max().orElse(0)));
        addText(LEFT, top - 10, "start", title);
        svg.append(String.format(
                Locale.ROOT,
                "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#eee'/>%n",
                toX(outage.beginMs()),
                top,
                toX(outage.endMs()) - toX(outage.beginMs()),
                PANEL_HEIGHT));
        for (double fraction : new double[] {0, 0.5, 1}) {
            addHorizontalLine(fraction, "stroke='#bbb'");
            addText(
                    LEFT - 8,
                    toY(fraction) + 4,
                    "end",
                    new BigDecimal(fraction * axisMaximum, MathContext.DECIMAL32)
                            .stripTrailingZeros()
                            .toPlainString());
        }
        if (limit > 0) {
            addHorizontalLine(limit / axisMaximum, "stroke='#c0392b' stroke-dasharray='6 4'");
        }
        svg.append("<polyline fill='none' stroke='#1f5fa8' stroke-width='2' points='");
        for (int second = 0; second < values.length; second++) {
            svg.append(String.format(
                    Locale.ROOT, "%.1f,%.1f ", toX(startMs + second * 1000 + 500), toY(values[second] / axisMaximum)));
        }
        svg.append("'/>\n");
    }

    private void addHorizontalLine(double fraction, String style) {
        svg.append(String.format(Locale.ROOT, "<path d='M%d %.1fh%d' %s/>%n", LEFT, toY(fraction), WIDTH, style));
    }

    private void addText(double x, double y, String anchor, String text) {
        svg.append(
                String.format(Locale.ROOT, "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>%n", x, y, anchor, text));
    }

    private double toX(int timeMs) {
        return LEFT + (timeMs - startMs) / 1e3 / secondCount * WIDTH;
    }

    private double toY(double fraction) {
        return bottom - fraction * PANEL_HEIGHT;
    }

    /** Returns the smallest of 1, 2 and 5 times a power of ten that is at least {@code value}. */
    private static double roundUp(double value) {
        double power = Math.pow(10, Math.ceil(Math.log10(value)));
        if (power / 5 >= value) {
            return power / 5;
        }
        return power / 2 >= value ? power / 2 : power;
    }
}
