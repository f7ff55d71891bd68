package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.FIRST_DAY;
import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.file.ScanFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** readings has 500 days of 200 gateways each. */
final class PartitionPruningTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            day = '2026-03-01' AND gateway = 7                     | 1
            day = '2026-03-01'                                     | 200
            '2026-01-03' > day                                     | 400
            day BETWEEN '2026-01-10' AND '2026-01-19'              | 2000
            day >= TIMESTAMP '2027-05-14 00:00:01'                 | 200
            gateway IN (1, 2, NULL)                                | 1000
            gateway = 1 OR day = '2026-01-01'                      | 699
            gateway <> 0 AND day = '2026-01-01'                    | 199
            gateway IS DISTINCT FROM 0 AND day = '2026-01-01'      | 199
            gateway % 100 = 3 AND extract(day FROM day) = 31       | 18
            gateway IS NOT NULL                                    | 100000
            gateway = 1 OR temperature = 1                         | 100000
            """)
    void selectsExactlyTheMatchingFiles(String condition, int expectedFileCount) {
        assertThat(listFiles("SELECT temperature FROM readings WHERE " + condition))
                .hasSize(expectedFileCount);
    }

    @Test
    void removesAppliedConditionsFromTheScan() {
        String sql = "SELECT sensor_id FROM readings WHERE day = '2026-01-02' AND gateway = 7 AND temperature > 5";

        assertThat(listFiles(sql).getFirst().partitionValues()).containsExactly(FIRST_DAY.toEpochDay() + 1, 7L);
        assertThat(explainQuery(sql)).contains("Scan readings [sensor_id] where temperature > 5\n");
        assertThat(explainQuery(sql, OptionalRule.PRUNE_PARTITIONS)).contains("gateway = 7");
    }

    @Test
    void plansNoScanWithoutFiles() {
        PlannedQuery query =
                planQuery("SELECT count(*) FROM readings r JOIN depots d ON d.id = r.gateway WHERE day IS NULL");

        assertThat(query.scans()).isEmpty();
        assertThat(query.plan().fragments()).hasSize(1);
    }

    @Test
    void leavesAFailingConditionToTheScan() {
        String sql =
                "SELECT sensor_id FROM readings WHERE day = '2026-01-01' AND temperature > 1000 AND 10 / gateway = 1";

        assertThat(listFiles(sql)).hasSize(200);
        assertThat(explainQuery(sql)).contains("(10 / gateway) = 1");
    }

    @Test
    void prunesThroughJoinKeysAndDisjunctions() {
        assertThat(planQuery("SELECT 1 FROM shipments s JOIN events e ON e.day = s.day WHERE s.day < '2026-01-04'")
                        .scans())
                .allSatisfy(scan -> assertThat(scan.files().listFiles()).hasSize(3));
        assertThat(
                        listFiles(
                                "SELECT 1 FROM readings WHERE (gateway = 1 AND temperature = 1) OR (gateway = 2 AND temperature = 2)"))
                .hasSize(1000);
    }

    @Test
    void prunesByTheLatestPartition() {
        assertThat(listFiles("SELECT weight FROM shipments WHERE day = (SELECT max(day) FROM shipments)"))
                .singleElement()
                .satisfies(file -> assertThat(file.partitionValues()).containsExactly(FIRST_DAY.toEpochDay() + 99));
        assertThat(explainQuery("SELECT max(day) FROM shipments WHERE weight = 1"))
                .contains("Scan shipments");
    }

    @Test
    void readsOnlyEnoughFilesForALimit() {
        assertThat(listFiles("SELECT * FROM readings LIMIT 10 OFFSET 10000")).hasSize(2);
        assertThat(listFiles("SELECT * FROM shipments WHERE weight = 1 LIMIT 10"))
                .hasSize(100);
    }

    private static List<ScanFile> listFiles(String sql) {
        List<BoundScan> scans = planQuery(sql).scans();
        assertThat(scans).hasSize(1);
        return scans.getFirst().files().listFiles();
    }
}
