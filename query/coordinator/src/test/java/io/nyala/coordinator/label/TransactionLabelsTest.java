package io.nyala.coordinator.label;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.Parameters;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.Snapshots;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.parser.SqlParser;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The labels of a load after an upgrade. */
class TransactionLabelsTest {
    private static final int TABLE_ID = 20_000;
    private static final Change EARLIER_LABEL = new Change.RecordLabel(TABLE_ID, "monday", 5 | Long.MIN_VALUE);

    @Test
    void newLabelLacksTheEarlierDigest() {
        assertThat(createLabels()).hasSize(1).doesNotContain(EARLIER_LABEL);
    }

    @Test
    void repetitionOfALabelFromBeforeTheUpgradeHasItsDigest() {
        assertThat(createLabels(EARLIER_LABEL)).containsExactly(EARLIER_LABEL);
    }

    private static List<Change> createLabels(Change... committedChanges) {
        List<Column> columns = List.of(new Column(1, "n", DataType.INTEGER, false));
        MetadataSnapshot snapshot = Snapshots.createEmpty()
                .withUncommitted(List.of(new Change.CreateTable(
                        TABLE_ID, Schema.PUBLIC_ID, "t", Role.ADMINISTRATOR_ID, columns, List.of())))
                .withUncommitted(List.of(committedChanges));
        TransactionLabels log = new TransactionLabels();
        log.beginStatement(new WriteStatement(
                SqlParser.parseStatements("INSERT INTO t VALUES (1)").getFirst(),
                Parameters.NONE,
                new SessionSettings("admin", true, Map.of("load_label", "monday")),
                Set.of()));
        log.recordRowWrite(snapshot.findTable(TABLE_ID).orElseThrow(), snapshot);
        Change load = new Change.AddFiles(TABLE_ID, List.of(), new WriteStatistics(Map.of(), 5, 6));
        return List.copyOf(log.createLabels(List.of(load), snapshot));
    }
}
