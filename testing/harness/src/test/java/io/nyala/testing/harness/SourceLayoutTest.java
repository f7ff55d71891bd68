package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import io.nyala.common.HeapBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the rules for the whole source tree. */
class SourceLayoutTest {
    private static final Path HOME = Path.of(System.getProperty("nyala.home"));
    private static final int MAX_LINE_COUNT = 500;
    /** A module may depend only on those that follow it. */
    private static final List<String> MODULE_ORDER = List.of(
            "cli",
            "daemon",
            "pgwire",
            "coordinator",
            "runtime",
            "worker",
            "execution",
            "optimizer",
            "analyzer",
            "parser",
            "plan",
            "function",
            "catalog",
            "external",
            "storage",
            "metadata",
            "health",
            "topic",
            "rpc",
            "parquet",
            "vector",
            "common");

    /** The methods whose switch on a statement or change has a default, and why that is right for any new kind. */
    private static final Map<String, String> SAFE_DEFAULTS = Map.ofEntries(
            Map.entry("BinaryWriter.writeRecord", "throws"),
            Map.entry("BulkCommits.limitBounds", "keeps the bounds"),
            Map.entry("BulkCommits.removeBounds", "keeps the bounds"),
            Map.entry("ChangeSizes.estimateBytes", "measures the encoding"),
            Map.entry("ContentDigest.computeRowDigest", "reproduces the digest of earlier releases"),
            Map.entry("DefinitionChecks.addChange", "verifies the whole definition"),
            Map.entry("ExternalTargets.checkChange", "refuses the change"),
            Map.entry("MetadataEditor.applyChange", "calls an exhaustive switch"),
            Map.entry("RoleParser.parseAlterRole", "throws"),
            Map.entry("SketchStore.recordChange", "affects only estimates"),
            Map.entry("StatementAudit.writesRows", "audits the statement"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.nyala");

    @Test
    void dependenciesPointDownward() {

        for (int index = 1; index < MODULE_ORDER.size(); index++) {
            ArchRuleDefinition.noClasses()
                    .that()
                    .resideInAPackage(getPackagePattern(MODULE_ORDER.get(index)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(MODULE_ORDER.subList(0, index).stream()
                            .map(SourceLayoutTest::getPackagePattern)
                            .toArray(String[]::new))
                    .check(CLASSES);
        }
    }

    @Test
    void packagesHaveNoCycles() {
        SlicesRuleDefinition.slices()
                .matching("io.nyala.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void onlyHeapBudgetReadsTheSizeOfTheHeap() {
        ArchRuleDefinition.noClasses()
                .that()
                .doNotBelongToAnyOf(HeapBudget.class)
                .should()
                .callMethod(Runtime.class, "maxMemory")
                .check(CLASSES);
    }

    /** A new kind of statement or change must not compile until each switch that decides a guarantee has classified it. */
    @Test
    void switchesThatDecideAGuaranteeHaveNoDefault() {
        assertThat(SwitchDefaults.findMethods(CLASSES, "io/nyala/(metadata/(Change|Operation)|parser/ast/Statement)"))
                .containsExactlyInAnyOrderElementsOf(SAFE_DEFAULTS.keySet());
        assertThat(SwitchDefaults.findMethods(CLASSES, "io/nyala/plan/PlanNode"))
                .isNotEmpty()
                .doesNotContain(
                        "NodeExpressions.getExpressions",
                        "ExpressionRewrites.rewriteExpressions",
                        "Cacheability.isRepeatable");
    }

    @Test
    void sourceFilesStayWithinTheLineLimit() throws IOException {
        Map<Path, Integer> longFiles = new TreeMap<>();
        for (Path file : findAllSourceFiles()) {
            int lineCount = Files.readAllLines(file).size();
            if (lineCount > MAX_LINE_COUNT) {
                longFiles.put(HOME.relativize(file), lineCount);
            }
        }
        assertThat(longFiles).isEmpty();
    }

    @Test
    void knownIssuesAreThoseWithATestThatIsExpectedToFail() throws IOException {
        Set<String> testedIds = new TreeSet<>();
        for (Path file : findAllSourceFiles()) {
            testedIds.addAll(findBugIds("@KnownBug\\(\\s*id = \"", file));
        }
        assertThat(findBugIds("(?m)^### ", HOME.resolve("docs/known-issues.md")))
                .containsExactlyInAnyOrderElementsOf(testedIds);
        assertThat(findBugIds("\\(docs/known-issues.md#", HOME.resolve("README.md")))
                .as("the links of the README")
                .containsExactlyInAnyOrderElementsOf(testedIds);
    }

    private static List<String> findBugIds(String prefixPattern, Path file) throws IOException {
        return Pattern.compile(prefixPattern + "([a-z]+-\\d+)")
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static List<Path> findAllSourceFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String directory : List.of("core", "cluster", "query", "server", "testing", "benchmark")) {
            files.addAll(findSourceFiles(HOME.resolve(directory)));
        }
        return files;
    }

    private static List<Path> findSourceFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        try (Stream<Path> children = Files.list(directory)) {
            for (Path child : children.toList()) {
                if (child.toString().endsWith(".java")) {
                    files.add(child);
                } else if (Files.isDirectory(child) && !child.endsWith("target") && !child.endsWith("node_modules")) {
                    files.addAll(findSourceFiles(child));
                }
            }
        }
        return files;
    }

    private static String getPackagePattern(String module) {
        return "io.nyala." + module + "..";
    }
}
