package io.sitemirror.worker;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.sitemirror");

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.sitemirror.worker.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlyKafkaPackageUsesNonPublicKafkaClasses() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.sitemirror.worker.kafka..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "org.apache.kafka..internal..",
                        "org.apache.kafka..internals..",
                        "org.apache.kafka.common.compress..",
                        "org.apache.kafka.common.message..",
                        "org.apache.kafka.common.network..",
                        "org.apache.kafka.common.protocol..",
                        "org.apache.kafka.common.requests..",
                        "org.apache.kafka.common.utils..")
                .check(CLASSES);
    }
}
