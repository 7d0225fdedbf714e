package io.sitemirror.worker.config;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads and validates the configuration file. Every failure is an {@link InvalidConfigException}. */
public final class ConfigReader {
    static final int MAX_CHARACTERS = 1 << 20;
    private static final Pattern COMMENT_START = Pattern.compile("(^|\\s)#");

    /** Causes by a phrase of the parser's message, whose other words can be part of a secret. The first applies. */
    private static final List<Map.Entry<String, String>> CAUSES = List.of(
            Map.entry("(TAB)' that", "found a tab; indent with spaces"),
            Map.entry("'`' that", "found a backtick; remove Markdown code fences, or put the value in quotes"),
            Map.entry("alias", "undefined alias; a value that starts with * needs quotes, and a pattern needs .*"),
            Map.entry("anchor", "a value that starts with & needs quotes"),
            Map.entry(" tag", "a value that starts with ! needs quotes"),
            Map.entry("block scalar", "a value that starts with | or > needs quotes"),
            Map.entry("cannot start any token", "a value that starts with this character needs quotes"),
            Map.entry("escape", "unknown escape sequence; put a value with a backslash in single quotes"),
            Map.entry("quoted scalar", "a closing quote is missing"),
            Map.entry("flow mapping", "expected ',' or '}'"),
            Map.entry("flow sequence", "expected ',' or ']'"),
            Map.entry("simple key", "expected ': ' (colon and space) after a key"),
            Map.entry("mapping values", "unexpected ': '; correct the indentation, or put the value in quotes"),
            Map.entry("single document", "expected one document, found another"));

    private ConfigReader() {}

    /**
     * Reads {@code file}.
     *
     * @param site the local site, whose secrets are expanded; null to validate only what all sites share
     */
    public static MirrorConfig read(Path file, @Nullable String site) {
        return parse(readText(file), file, site);
    }

    static String readText(Path file) {
        try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
            if (Files.size(file) > MAX_CHARACTERS) {
                throw new InvalidConfigException(file + ": the file exceeds the limit of " + MAX_CHARACTERS + " bytes");
            }
            StringWriter text = new StringWriter();
            reader.transferTo(text);
            return text.toString();
        } catch (CharacterCodingException e) {
            throw new InvalidConfigException(file + ": expected YAML text in UTF-8");
        } catch (IOException e) {
            throw new InvalidConfigException(
                    file + ": cannot read the file (" + e.getClass().getSimpleName() + ")");
        }
    }

    /** Parses {@code yaml} as the content of {@code file}. */
    public static MirrorConfig parse(String yaml, Path file, @Nullable String site) {
        rejectNoBreakSpaces(yaml, file);
        ConfigNode root = composeRoot(yaml, file);
        ConfigNode sites = root.getEntries(ConfigBinder::normalizeKey).get("sites");
        Set<String> siteNames = sites == null
                ? Set.of()
                : sites.getEntries(UnaryOperator.identity()).keySet();
        String localSite =
                site == null || sites == null ? null : sites.convert(() -> MirrorConfig.findSite(site, siteNames));
        return new ConfigBinder(new Placeholders(file.toAbsolutePath().resolveSibling(""), localSite), siteNames)
                .bind(root);
    }

    static ConfigNode composeRoot(String yaml, Path file) {
        return new ConfigNode(composeDocument(yaml, file), file, 1, "");
    }

    /** YAML reads a no-break space as part of a key or value, so a pasted pattern would silently match nothing. */
    private static void rejectNoBreakSpaces(String yaml, Path file) {
        List<String> lines = yaml.lines().toList();
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            int columnIndex = COMMENT_START.split(lines.get(lineIndex), 2)[0].indexOf('\u00A0');
            if (columnIndex >= 0) {
                throw new InvalidConfigException(
                        "%s, line %d, column %d: found a no-break space (U+00A0); replace it with a space"
                                .formatted(file, lineIndex + 1, columnIndex + 1));
            }
        }
    }

    private static Node composeDocument(String yaml, Path file) {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(MAX_CHARACTERS);
        options.setMergeOnCompose(true);
        try {
            Node document = new Yaml(options).compose(new StringReader(yaml));
            if (document == null) {
                throw new InvalidConfigException(file + ": the file is empty; expected the keys 'sites' and 'tls'");
            }
            return document;
        } catch (MarkedYAMLException e) {
            // The exception's own message quotes the line, which may hold a secret.
            throw new InvalidConfigException("%s, line %d, column %d: invalid YAML: %s"
                    .formatted(
                            file,
                            e.getProblemMark().getLine() + 1,
                            e.getProblemMark().getColumn() + 1,
                            describeProblem(e.getContext() + ": " + e.getProblem())));
        } catch (YAMLException e) {
            throw new InvalidConfigException(file + ": invalid YAML: " + e.getMessage());
        }
    }

    private static String describeProblem(String problem) {
        return CAUSES.stream()
                .filter(cause -> problem.contains(cause.getKey()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse("unexpected text; check the indentation, brackets and quotes");
    }
}
