package io.sitemirror.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sitemirror.testbed.checker.MoveStatistics;
import io.sitemirror.testbed.checker.Verdict;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The figures and verdicts of one run. A figure that could not be measured (NaN) is printed as null. */
public final class Report {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private final Map<String, Supplier<JsonNode>> figures = new LinkedHashMap<>();
    private final Map<String, MoveStatistics> moves = new LinkedHashMap<>();
    private final List<Report> sections = new ArrayList<>();
    private List<Verdict> verdicts = List.of();
    private boolean loadSustained;
    private @Nullable String error;

    public void put(String name, String value) {
        figures.put(name, () -> JSON.textNode(value));
    }

    public void put(String name, double value) {
        figures.put(name, () -> toNumberNode(value));
    }

    public void put(String name, Map<String, Double> values) {
        ObjectNode object = JSON.objectNode();
        values.forEach((key, value) -> object.set(key, toNumberNode(value)));
        figures.put(name, () -> object);
    }

    /** Adds a figure that is evaluated after the final check, so that it includes what never arrived. */
    public void putFinal(String name, DoubleSupplier value) {
        figures.put(name, () -> toNumberNode(value.getAsDouble()));
    }

    public void putFinalText(String name, Supplier<String> value) {
        figures.put(name, () -> JSON.textNode(value.get()));
    }

    public void putMove(String name, MoveStatistics move) {
        moves.put(name, move);
    }

    /** Returns whether the scenario completed and no promise was violated. */
    public boolean isSuccessful() {
        return error == null && Verdict.isNoneViolated(verdicts);
    }

    /** Prints the report and returns the command's exit code. */
    public int print(PrintWriter out, boolean json) {
        if (json) {
            out.println(toJson());
        } else {
            printText(out);
        }
        out.flush();
        return isSuccessful() ? 0 : 1;
    }

    /** Adds a nested object of figures. The load counts as sustained only if it was in every section. */
    Report addSection(String name) {
        Report section = new Report();
        sections.add(section);
        figures.put(name, section::toFiguresJson);
        return section;
    }

    String formatFigure(String name) {
        return Objects.requireNonNull(figures.get(name))
                .get()
                .toString()
                .replaceAll("[{}\"]", "")
                .replaceAll("[,:]", "$0 ");
    }

    void setVerdicts(List<Verdict> finalVerdicts) {
        verdicts = finalVerdicts;
    }

    void setLoadSustained(boolean sustained) {
        loadSustained = sustained;
    }

    void setError(String message) {
        error = message;
    }

    private boolean isLoadSustained() {
        return sections.isEmpty() ? loadSustained : sections.stream().allMatch(Report::isLoadSustained);
    }

    private ObjectNode toFiguresJson() {
        ObjectNode root = JSON.objectNode();
        figures.forEach((name, value) -> root.set(name, value.get()));
        moves.forEach((name, move) -> root.putObject(name)
                .put("group_count", move.getGroupCount())
                .put("skip_count", move.getSkipCount())
                .put("repeat_count", move.getRepeatCount())
                .put("stock_consumer_skip_count", move.getConsumerSkipCount())
                .put("stock_consumer_repeat_count", move.getConsumerRepeatCount()));
        return root.put("load_sustained", isLoadSustained());
    }

    private ObjectNode toJson() {
        ObjectNode root = toFiguresJson().put("promises_held", isSuccessful());
        if (error != null) {
            root.put("error", error);
        }
        ObjectNode promises = root.putObject("promises");
        for (Verdict verdict : verdicts) {
            ObjectNode promise = promises.putObject(verdict.promise().name())
                    .put("outcome", verdict.outcome().name().toLowerCase(Locale.ROOT))
                    .put("evidence", verdict.evidence());
            if (verdict.outcome() == Verdict.Outcome.VIOLATED) {
                ObjectNode violations = promise.putObject("violations");
                verdict.violations().forEach((kind, count) -> violations.put(kind.name(), count));
                ArrayNode examples = promise.putArray("examples");
                verdict.examples().forEach(examples::add);
            }
        }
        return root;
    }

    private void printText(PrintWriter out) {
        out.println();
        figures.keySet().forEach(name -> out.printf("%-44s %s%n", name, formatFigure(name)));
        out.println();
        moves.forEach((name, move) -> out.printf(
                Locale.ROOT,
                "%s of %,d groups: %,d records skipped, %,d repeated (stock consumers: %,d skipped, %,d repeated)%n",
                name,
                move.getGroupCount(),
                move.getSkipCount(),
                move.getRepeatCount(),
                move.getConsumerSkipCount(),
                move.getConsumerRepeatCount()));
        if (!moves.isEmpty()) {
            out.println();
        }
        for (Verdict verdict : verdicts) {
            out.printf(
                    "%s %-13s %-45s %s%n",
                    verdict.promise(),
                    verdict.outcome().name().replace('_', ' '),
                    verdict.promise().getSummary(),
                    verdict.evidence());
            verdict.violations().forEach((kind, count) -> out.printf(Locale.ROOT, "   %,d x %s%n", count, kind));
            verdict.examples().forEach(example -> out.println("   " + example));
        }
        out.println();
        if (error != null) {
            out.println("The scenario did not complete. " + error + ".");
            return;
        }
        if (!isLoadSustained()) {
            out.println("The load was NOT sustained, so the figures do not describe the requested load.");
        }
        out.println(isSuccessful() ? "Every exercised promise held." : "A promise was VIOLATED.");
    }

    private static JsonNode toNumberNode(double value) {
        if (!Double.isFinite(value)) {
            return JSON.nullNode();
        }
        return value == Math.rint(value) || Math.abs(value) >= 1_000
                ? JSON.numberNode(Math.round(value))
                : JSON.numberNode(Math.round(value * 1e3) / 1e3);
    }
}
