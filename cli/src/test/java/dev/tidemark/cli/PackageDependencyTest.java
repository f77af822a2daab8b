package dev.tidemark.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.Test;

/** Checks the dependencies between the packages of the main code. The poms check those between modules. */
class PackageDependencyTest {
    private static final String RATIS_ADAPTER_PACKAGE = "dev.tidemark.home.consensus.ratis";
    private static final String TEST_CLASS_DIRECTORY = PackageDependencyTest.class
            .getProtectionDomain()
            .getCodeSource()
            .getLocation()
            .getPath();
    private static final JavaClasses MAIN_CLASSES = new ClassFileImporter()
            .withImportOption(location -> !location.contains(TEST_CLASS_DIRECTORY))
            .importPackages("dev.tidemark");

    @Test
    void packagesHaveNoCycle() {
        slices().matching("dev.tidemark.(**)").should().beFreeOfCycles().check(MAIN_CLASSES);
    }

    /** A segment's core key and its unwrapped reader ignore attribute updates. Caches use a ContentCache or a StateKey. */
    @Test
    void searchesReadSegmentsOnlyThroughTheirStates() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.tidemark.index.search..", "dev.tidemark.index.paths", "dev.tidemark.query..")
                .should()
                .accessTargetWhere(target(name("getCoreCacheHelper")))
                .orShould()
                .accessTargetWhere(target(nameMatching("unwrap|getDelegate"))
                        .and(targetOwner(assignableTo("org.apache.lucene.index.FilterLeafReader"))))
                .check(MAIN_CLASSES);
    }

    /** The exceptions need a larger stack, or a shutdown hook. */
    @Test
    void nodesCreatePlatformThreadsOnlyThroughTheirResources() {
        noClasses()
                .that()
                .resideOutsideOfPackages("dev.tidemark.rig..", "dev.tidemark.tools..")
                .and()
                .haveNameNotMatching(".*\\.(Threads|DocumentIndexer|NodeProcess)")
                .should()
                .accessTargetWhere(target(nameMatching("ofPlatform|new(Fixed|Cached|Single|Scheduled)Thread.*"))
                        .or(target(name("<init>"))
                                .and(targetOwner(
                                        assignableTo(Thread.class).or(assignableTo(ThreadPoolExecutor.class))))))
                .check(MAIN_CLASSES);
    }

    @Test
    void onlyTheAdapterUsesRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackage(RATIS_ADAPTER_PACKAGE)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(MAIN_CLASSES);
    }

    @Test
    void onlyTheAdapterUsesReflectionInTheConsensusLayer() {
        noClasses()
                .that()
                .resideInAPackage("dev.tidemark.home.consensus..")
                .and()
                .resideOutsideOfPackage(RATIS_ADAPTER_PACKAGE)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.lang.reflect", "java.lang.invoke")
                .check(MAIN_CLASSES);
    }
}
