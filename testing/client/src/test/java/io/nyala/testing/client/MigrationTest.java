package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.function.registry.ForeignFunctions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Evaluates the expressions that error hints and docs/migration.md recommend to the users of other engines. */
class MigrationTest extends ClientTestBase {
    @Test
    void eachHintHasTheResultOfTheForeignFunction() throws Exception {
        execute("SET TIME ZONE 'Asia/Tokyo'");
        SoftAssertions assertions = new SoftAssertions();
        Set<String> testedNames = new HashSet<>();
        String queryTemplate = "";
        for (String line : Files.readAllLines(Path.of("src/test/resources/foreign-functions.txt"))) {
            if (line.startsWith("SELECT")) {
                queryTemplate = line;
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                String[] fields = line.split(" \\| ", -1);
                for (String name : fields[0].split(" ", -1)) {
                    testedNames.add(name);
                    assertions
                            .assertThat(catchThrowable(() -> query("SELECT \"" + name + "\"(true)")))
                            .hasMessageContaining(fields[1]);
                }
                assertions
                        .assertThat(String.join("; ", query(queryTemplate.formatted(fields[1]))))
                        .as(line)
                        .isEqualTo(fields[2]);
            }
        }
        assertions.assertAll();
        assertThat(testedNames).containsExactlyInAnyOrderElementsOf(ForeignFunctions.getNames());
    }

    @Test
    void theMigrationPageStatesTheResultsOfItsExpressions() throws Exception {
        List<String> rows = Files.readAllLines(Path.of("../../docs/migration.md")).stream()
                .filter(line -> line.startsWith("| `"))
                .toList();
        assertThat(rows).hasSizeGreaterThan(20);
        SoftAssertions assertions = new SoftAssertions();
        for (String row : rows) {
            String[] cells = row.split(" \\| ", -1);
            assertions
                    .assertThat(evaluateCell(cells[0]))
                    .as(row)
                    .isEqualTo(getCode(cells[1]))
                    .isNotEqualTo(getCode(cells[2]));
            assertions.assertThat(evaluateCell(cells[4])).as(row).isEqualTo(getCode(cells[2]));
        }
        assertions.assertAll();
    }

    private String evaluateCell(String cell) throws SQLException {
        return query("SELECT coalesce((" + getCode(cell) + ")::text, 'NULL')").getFirst();
    }

    /** Returns the first code span of a Markdown table cell. */
    private static String getCode(String cell) {
        return cell.split("`", -1)[1].replace("\\|", "|");
    }
}
