package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.ScanFile;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The table customers is one file of a million rows. */
class FileDivisionTest {
    private static final String FULL_SCAN = "SELECT sum(segment) FROM customers";

    @Test
    void partsCoverEachRowOnce() {
        List<ScanFile> parts = listScheduledFiles(planQuery(FULL_SCAN));

        assertThat(parts).hasSize(8).hasOnlyElementsOfType(FilePart.class);
        long nextRow = 0;
        for (ScanFile part : parts) {
            assertThat(part.firstRow()).isEqualTo(nextRow);
            nextRow += part.getPhysicalRowCount();
        }
        assertThat(nextRow).isEqualTo(1_000_000);
    }

    @Test
    void keepsFilesWholeOnOneWorkerAndInALargeCluster() {
        assertWholeFile(planQuery(FULL_SCAN, 1, Set.of()));
        assertWholeFile(planQuery(FULL_SCAN, 16, Set.of()));
    }

    @Test
    void keepsFilesWholeForALookupOrALimit() {
        assertWholeFile(planQuery("SELECT segment FROM customers WHERE id = 7"));
        assertWholeFile(planQuery("SELECT segment FROM customers LIMIT 200000"));
    }

    @Test
    void prefersPartsToAGroupingOrAJoinOnOneWorker() {
        assertThat(listScheduledFiles(
                        planQuery("SELECT id, sum(segment) FROM customers GROUP BY 1 HAVING sum(segment) > 9")))
                .hasSize(8);
        PlannedQuery join = planQuery(
                "SELECT sum(a.segment + b.segment) FROM customers a JOIN customers b ON a.id = b.id + 1 WHERE b.region_id < 5");
        assertThat(join.scans())
                .allSatisfy(scan -> assertThat(scan.divideFiles().listFiles()).hasSize(8));
    }

    private static void assertWholeFile(PlannedQuery query) {
        assertThat(listScheduledFiles(query)).singleElement().isInstanceOf(DataFile.class);
    }

    private static List<ScanFile> listScheduledFiles(PlannedQuery query) {
        return query.scans().getFirst().divideFiles().listFiles();
    }
}
