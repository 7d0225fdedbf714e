package io.sitemirror.worker;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sitemirror.testing.Documents;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.annotation.InterfaceAudience;
import org.junit.jupiter.api.Test;

/** Compares the packages of the worker with the table in {@code CONTRIBUTING.md}. */
class ArchitectureTest {
    private static final String ROOT_PREFIX = "io.sitemirror.worker.";
    private static final String DOCUMENT = Documents.read(Path.of("CONTRIBUTING.md"));

    /** Leaves out the generated Protobuf classes, which use no other package. */
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/io/sitemirror/worker/proto/"))
            .importPackages("io.sitemirror");

    @Test
    void packagesHaveNoCycles() {
        slices().matching(ROOT_PREFIX + "(**)").should().beFreeOfCycles().check(CLASSES);
        slices().matching(ROOT_PREFIX + "(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void documentListsEveryTopLevelPackage() {
        assertThat(CLASSES.stream().filter(ArchitectureTest::isWorkerClass).map(ArchitectureTest::getTopLevelPackage))
                .hasSameElementsAs(readRowIndexes().keySet());
    }

    @Test
    void packagesUseOnlyTheirOwnRowAndEarlierOnes() {
        assertThat(findOrderViolations(readRowIndexes())).isEmpty();
    }

    @Test
    void orderCheckReportsADependencyOnALaterRow() {
        Map<String, Integer> rowIndexes = readRowIndexes();
        rowIndexes.put("sink", rowIndexes.get("cli") + 1);

        assertThat(findOrderViolations(rowIndexes))
                .isNotEmpty()
                .allMatch(violation ->
                        getTopLevelPackage(violation.getTargetClass()).equals("sink"));
    }

    @Test
    void onlyKafkaPackageUsesNonPublicKafkaClasses() {
        noClasses()
                .that()
                .resideOutsideOfPackage(ROOT_PREFIX + "kafka..")
                .should()
                .dependOnClassesThat(describe("are not public Kafka API", ArchitectureTest::isNonPublicKafkaClass))
                .check(CLASSES);
    }

    /** Returns the row index of each top-level package in the table whose first column is "Packages". */
    private static Map<String, Integer> readRowIndexes() {
        String table = Documents.findAll(DOCUMENT, "(?s)\\| Packages \\|(.*?)\r?\n\r?\n")
                .get(0);
        List<String> cells = Documents.findAll(table, "(?m)^\\| (`[^|]+)");
        Map<String, Integer> rowIndexes = new HashMap<>();
        for (int rowIndex = 0; rowIndex < cells.size(); rowIndex++) {
            for (String name : Documents.findAll(cells.get(rowIndex), "`(\\w+)`")) {
                rowIndexes.put(name, rowIndex);
            }
        }
        return rowIndexes;
    }

    private static List<Dependency> findOrderViolations(Map<String, Integer> rowIndexes) {
        return CLASSES.stream()
                .filter(ArchitectureTest::isWorkerClass)
                .flatMap(origin -> origin.getDirectDependenciesFromSelf().stream())
                .filter(dependency -> isWorkerClass(dependency.getTargetClass())
                        && rowIndexes.getOrDefault(getTopLevelPackage(dependency.getTargetClass()), 0)
                                > rowIndexes.getOrDefault(getTopLevelPackage(dependency.getOriginClass()), 0))
                .toList();
    }

    private static boolean isWorkerClass(JavaClass type) {
        return type.getPackageName().startsWith(ROOT_PREFIX);
    }

    private static String getTopLevelPackage(JavaClass type) {
        return type.getPackageName().substring(ROOT_PREFIX.length()).split("\\.")[0];
    }

    /** Kafka annotates each top-level class of its public API. */
    private static boolean isNonPublicKafkaClass(JavaClass type) {
        return type.getPackageName().startsWith("org.apache.kafka.")
                && !type.getBaseComponentType()
                        .reflect()
                        .getNestHost()
                        .isAnnotationPresent(InterfaceAudience.Public.class);
    }
}
