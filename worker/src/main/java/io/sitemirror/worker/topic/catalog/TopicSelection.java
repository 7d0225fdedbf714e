package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.config.FlowConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.config.TopicsConfig;
import io.sitemirror.worker.proto.CatalogRecord;
import java.io.IOException;
import java.util.List;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one configuration that select topics.
 *
 * @param endMs the wall-clock time at which a leader replaced them, or {@link #IN_USE}
 */
public record TopicSelection(
        List<NamePattern> include,
        List<NamePattern> exclude,
        @Nullable List<FlowConfig> flows,
        long endMs) {
    public static final long IN_USE = Long.MAX_VALUE;

    public static TopicSelection fromConfig(MirrorConfig config) {
        return new TopicSelection(config.topics().include(), config.topics().exclude(), config.flows(), IN_USE);
    }

    public TopicSelection limitEndTime(long timeMs) {
        return new TopicSelection(include, exclude, flows, Math.min(endMs, timeMs));
    }

    /** Returns {@code config} with this selection. */
    public MirrorConfig applyToConfig(MirrorConfig config) {
        return new MirrorConfig(
                config.sites(),
                config.lostSites(),
                config.links(),
                config.tls(),
                flows,
                new TopicsConfig(include, exclude, List.of(), List.of()),
                config.groups(),
                config.replication(),
                config.migration(),
                config.routes(),
                config.acceptedRisks());
    }

    public int getEncodedSize() {
        return toProto().getSerializedSize();
    }

    CatalogRecord.TopicSelection toProto() {
        CatalogRecord.TopicSelection.Builder message = CatalogRecord.TopicSelection.newBuilder()
                .addAllInclude(formatPatterns(include))
                .addAllExclude(formatPatterns(exclude))
                .setFlowsListed(flows != null)
                .setEndMs(endMs);
        if (flows != null) {
            flows.forEach(flow -> message.addFlowsBuilder()
                    .setFrom(flow.from())
                    .setTo(flow.to())
                    .addAllInclude(formatPatterns(flow.include()))
                    .addAllExclude(formatPatterns(flow.exclude())));
        }
        return message.build();
    }

    static TopicSelection fromProto(CatalogRecord.TopicSelection message) throws IOException {
        try {
            List<FlowConfig> flows = message.getFlowsList().stream()
                    .map(flow -> new FlowConfig(
                            flow.getFrom(),
                            flow.getTo(),
                            parsePatterns(flow.getIncludeList()),
                            parsePatterns(flow.getExcludeList())))
                    .toList();
            return new TopicSelection(
                    parsePatterns(message.getIncludeList()),
                    parsePatterns(message.getExcludeList()),
                    message.getFlowsListed() ? flows : null,
                    message.getEndMs());
        } catch (PatternSyntaxException e) {
            throw e;
        } catch (IllegalArgumentException e) {
            throw new IOException("Invalid topic selection: " + e.getMessage(), e);
        }
    }

    private static List<String> formatPatterns(List<NamePattern> patterns) {
        return patterns.stream().map(NamePattern::toString).toList();
    }

    private static List<NamePattern> parsePatterns(List<String> expressions) {
        return expressions.stream().map(NamePattern::new).toList();
    }
}
