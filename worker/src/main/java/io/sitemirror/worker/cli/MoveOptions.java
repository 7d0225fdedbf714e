package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.status.AcceptedValues;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code failover} and {@code audit} share. */
final class MoveOptions {
    @Option(
            names = "--topics",
            paramLabel = "PATTERN",
            description =
                    "The topics that the groups read from every site, by their names at the origin. A move gives each of their partitions an offset. Default: groups.subscriptions.")
    private @Nullable NamePattern topics;

    @Option(
            names = "--accept",
            paramLabel = "STATES",
            description = "States that do not prevent exit code 0, separated by commas, such as subscription_unknown.")
    private List<String> acceptedStates = List.of();

    MoveRequest createRequest(MoveRequest.Mode mode, NamePattern groups, @Nullable String source) {
        try {
            return new MoveRequest(
                    mode,
                    groups.toString(),
                    source,
                    topics == null ? null : topics.toString(),
                    AcceptedValues.parseValues(acceptedStates, FailoverReport.DECISION_STATES));
        } catch (IllegalArgumentException e) {
            throw new InvalidConfigException(String.valueOf(e.getMessage()));
        }
    }
}
