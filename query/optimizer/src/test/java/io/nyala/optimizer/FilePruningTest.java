package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ScanFile;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilePruningTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM parcels WHERE id = 250000                                              | 1
            SELECT * FROM parcels WHERE id IN (5, 6, 499999, 500000)                             | 2
            SELECT * FROM parcels WHERE id / 1000 = 3 OR id < 0                                  | 10
            SELECT * FROM parcels WHERE at::date = '2026-02-01'                                  | 24
            SELECT * FROM parcels WHERE date_trunc('month', at) = '2026-02-01'                   | 672
            SELECT * FROM parcels WHERE (at AT TIME ZONE 'Asia/Tokyo')::date <= '2026-01-01'     | 15
            SELECT * FROM parcels WHERE code LIKE 'parcel-012%'                                  | 10
            SELECT * FROM parcels WHERE code = 'parcel-0123-m'                                   | 1
            SELECT * FROM parcels WHERE weight IS NULL                                           | 1
            SELECT * FROM parcels WHERE weight > 50                                              | 0
            SELECT * FROM parcels WHERE note = 'a'                                               | 0
            SELECT * FROM parcels WHERE id % 100 = 5                                             | 5000
            SELECT * FROM parcels WHERE at > (SELECT max(at) FROM parcels) - interval '2 hours'  | 2
            SELECT * FROM parcels WHERE at > (SELECT max(at) - interval '2 hours' FROM parcels)  | 2
            SELECT * FROM parcels ORDER BY at DESC LIMIT 100                                     | 1
            SELECT * FROM parcels ORDER BY id LIMIT 100 OFFSET 2                                 | 2
            SELECT * FROM parcels WHERE id < 250050 ORDER BY id DESC LIMIT 10                    | 2
            SELECT * FROM parcels WHERE weight > 2 ORDER BY id DESC LIMIT 10                     | 5000
            SELECT min(id), max(at), count(*) FROM parcels                                       | 0
            SELECT max(id) FROM parcels WHERE at < '2026-02-01'                                  | 0
            SELECT max(id) FROM parcels WHERE at < '2026-02-01 00:30'                            | 2
            SELECT min(id), max(at) FROM old_parcels                                             | 2
            SELECT min(code) FROM parcels                                                        | 5000
            """)
    void boundsExcludeFiles(String sql, int expectedFileCount) {
        assertThat(countFiles(planQuery(sql))).isEqualTo(expectedFileCount);
    }

    @Test
    void conditionThatEveryRemainingRowSatisfiesIsNotEvaluated() {
        assertThat(explainQuery("SELECT code FROM parcels WHERE id >= 200 AND weight > 3"))
                .contains("weight")
                .doesNotContain("200");
    }

    @Test
    void ruleCanBeDisabled() {
        assertThat(countFiles(
                        planQuery("SELECT max(id) FROM parcels WHERE id = 1", 4, Set.of(OptionalRule.PRUNE_FILES))))
                .isEqualTo(5000);
    }

    @Test
    void filesOfATopNAscendByTheirFirstBound() {
        List<ScanFile> files = planQuery("SELECT * FROM parcels WHERE id % 2 = 0 ORDER BY weight LIMIT 1")
                .scans()
                .getFirst()
                .files()
                .listFiles();

        assertThat(files.getLast().fileId() % FileIds.SEQUENCE_LIMIT).isEqualTo(7);
    }

    private static int countFiles(PlannedQuery query) {
        return query.scans().stream()
                .mapToInt(scan -> scan.files().getFileCount())
                .sum();
    }
}
