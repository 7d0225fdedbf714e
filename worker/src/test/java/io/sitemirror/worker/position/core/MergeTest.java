package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Properties of the merges and the selection, over random inputs with many ties. */
class MergeTest {
    private static final int CASE_COUNT = 3_000;
    private static final List<String> SITES = List.of("north", "east", "harbor");

    private final Random random = new Random(1);

    @Test
    void mergeOfCheckpointsIgnoresOrderAndRepetitions() {
        for (int count = 0; count < CASE_COUNT; count++) {
            List<Checkpoint> inputs =
                    Stream.generate(this::createCheckpoint).limit(7).toList();
            List<Checkpoint> shuffled = new ArrayList<>(inputs);
            shuffled.addAll(inputs.subList(0, 3));
            Collections.shuffle(shuffled, random);

            assertThat(mergeAll(shuffled)).isEqualTo(mergeAll(inputs));
        }
    }

    @Test
    void mergeKeepsEveryStartAndRewindOfTheLastGeneration() {
        for (int count = 0; count < CASE_COUNT; count++) {
            List<Checkpoint> inputs =
                    Stream.generate(this::createCheckpoint).limit(7).toList();

            assertThat(joinLineages(mergeAll(inputs))).isEqualTo(joinLineages(inputs));
        }
    }

    @Test
    void selectionIgnoresOrderAndAlwaysHasAWinner() {
        GroupSettings settings = CoreSite.createSettings("north", null);
        for (int count = 0; count < CASE_COUNT; count++) {
            List<Version> versions = new ArrayList<>(
                    mergeAll(Stream.generate(this::createCheckpoint).limit(4).toList()).stream()
                            .map(Checkpoint::version)
                            .toList());
            Selection expected = Selection.of(List.copyOf(versions), settings);
            Collections.shuffle(versions, random);
            Selection actual = Selection.of(versions, settings);

            assertThat(actual.winners()).isNotEmpty().hasSameElementsAs(expected.winners());
            assertThat(actual.participants()).isEqualTo(expected.participants());
        }
    }

    @Test
    void mergeOfFactsCommutesAndAssociates() {
        for (int count = 0; count < CASE_COUNT; count++) {
            GroupFacts first = createFacts();
            GroupFacts second = createFacts();
            GroupFacts third = createFacts();

            assertThat(first.merge(second).merge(third))
                    .isEqualTo(third.merge(first).merge(second).merge(first));
        }
    }

    @Test
    void rowReturnsTheCheckpointsThatWereWritten() {
        PositionTable table = new PositionTable();
        Map<Integer, Position> expected = new HashMap<>();
        for (int count = 0; count < CASE_COUNT; count++) {
            Position position = new Position(new TopicPartition("orders", random.nextInt(40)));
            position.checkpoints = mergeAll(Stream.generate(this::createCheckpoint)
                    .limit(random.nextInt(5))
                    .toList());
            position.state = List.of(State.values()).get(random.nextInt(State.values().length));
            position.flags = random.nextInt(1 << Flag.values().length);
            position.metadataHash = random.nextInt();
            position.resetCount = random.nextInt(CommitRules.MAX_RESET_COUNT + 1);
            position.unclamped =
                    random.nextInt(9) == 0 ? createCheckpoint().progress().position() : null;
            int index = table.findIndex(position.partition);
            if (index >= 0 && random.nextBoolean()) {
                table.removeRow(index);
                expected.remove(index);
            } else if (index >= 0) {
                table.writeRow(index, position);
                expected.put(index, position);
            } else {
                assertThat(expected.put(table.addRow(position), position)).isNull();
            }
        }

        assertThat(table.getRowCount()).isEqualTo(expected.size());
        expected.forEach((index, position) ->
                assertThat(table.readRow(index).listStoredValues()).isEqualTo(position.listStoredValues()));
    }

    private static List<Checkpoint> mergeAll(List<Checkpoint> inputs) {
        List<Checkpoint> merged = List.of();
        for (Checkpoint checkpoint : inputs) {
            merged = Checkpoint.merge(merged, checkpoint);
        }
        return merged;
    }

    private static Lineage joinLineages(List<Checkpoint> checkpoints) {
        return Selection.joinLineages(
                checkpoints.stream().map(Checkpoint::version).toList());
    }

    private Checkpoint createCheckpoint() {
        Lineage lineage =
                new Lineage(random.nextInt(20) / 19, List.copyOf(chooseSubset(List.of(1L, 2L))), createVector());
        Version version = new Version(
                SITES.get(random.nextInt(3)),
                lineage,
                random.nextInt(2),
                random.nextInt(5) == 0 ? List.copyOf(new TreeSet<>(chooseSubset(SITES))) : List.of(),
                random.nextInt(5) == 0,
                random.nextInt(5) == 0);
        Progress progress = new Progress(
                new OriginPosition(new Uuid(1, random.nextInt(2)), random.nextInt(3) - 1, random.nextInt(2)),
                random.nextInt(2),
                random.nextBoolean(),
                random.nextBoolean() ? null : List.of(),
                random.nextInt(3) - 1);
        return new Checkpoint(version, progress, random.nextBoolean() ? "" : "a", random.nextInt(2));
    }

    private GroupFacts createFacts() {
        return new GroupFacts(
                random.nextInt(5) / 4,
                chooseSubset(SITES),
                chooseSubset(SITES).stream().collect(Collectors.toMap(name -> name, name -> random.nextInt(3))),
                chooseSubset(List.of("a", "b", "c", "d", "e", "f")),
                chooseSubset(List.of(GroupFacts.Trait.values())),
                random.nextInt(3),
                createVector(),
                createVector(),
                createVector());
    }

    private VersionVector createVector() {
        return VersionVector.of(chooseSubset(SITES.subList(0, 2)).stream()
                .collect(Collectors.toMap(site -> site, site -> 1L + random.nextInt(2))));
    }

    private <T> Set<T> chooseSubset(List<T> elements) {
        return elements.stream()
                .filter(unused -> random.nextBoolean())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
