package io.sitemirror.testbed.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.chaos.FaultKind.Scope;
import io.sitemirror.testbed.launcher.Testbed;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FaultPlanTest {
    private static final Set<FaultKind> ALL_KINDS = EnumSet.allOf(FaultKind.class);

    @Test
    void dependsOnlyOnTheSeed() {
        assertThat(listRounds(new FaultPlan(1, ALL_KINDS, 100, true)))
                .isEqualTo(listRounds(new FaultPlan(1, ALL_KINDS, 100, true)))
                .isNotEqualTo(listRounds(new FaultPlan(2, ALL_KINDS, 100, true)));
    }

    @Test
    void plansEachKindOnceByDefault() {
        for (int seed = 0; seed < 200; seed++) {
            assertThat(listFaults(new FaultPlan(seed, ALL_KINDS, ALL_KINDS.size(), false)))
                    .extracting(Fault::kind)
                    .containsExactlyInAnyOrderElementsOf(ALL_KINDS);
        }
    }

    @ParameterizedTest
    @EnumSource
    void plansTheRequestedCountOfOneKind(FaultKind kind) {
        assertThat(listFaults(new FaultPlan(1, Set.of(kind), 25, true)))
                .hasSize(25)
                .allMatch(fault -> !kind.targetsBudgetLeader() || fault.site().equals(Testbed.HARBOR));
    }

    @Test
    void overlapsOnlyIndependentOutages() {
        for (List<List<Fault>> round : listRounds(new FaultPlan(1, ALL_KINDS, 5_000, true))) {
            List<Fault> outages = round.stream()
                    .flatMap(List::stream)
                    .filter(fault -> fault.kind().getScope() != Scope.WORKERS)
                    .toList();
            List<Scope> scopes =
                    outages.stream().map(fault -> fault.kind().getScope()).toList();
            assertThat(outages).extracting(Fault::site).doesNotHaveDuplicates();
            assertThat(Collections.frequency(scopes, Scope.LINK)).isLessThanOrEqualTo(1);
            assertThat(scopes).hasSizeBetween(1, scopes.contains(Scope.SITE) ? 1 : Testbed.SITES.size());
        }
    }

    private static List<List<List<Fault>>> listRounds(FaultPlan plan) {
        return Stream.generate(plan::planRound)
                .takeWhile(round -> !round.isEmpty())
                .toList();
    }

    private static List<Fault> listFaults(FaultPlan plan) {
        return listRounds(plan).stream()
                .flatMap(List::stream)
                .flatMap(List::stream)
                .toList();
    }
}
