package io.nyala.execution.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CacheKeyBuilderTest {
    private static final Expression.Column COLUMN = new ColumnAllocator().allocateColumn("id", DataType.BIGINT);
    private static final PlanNode.TableScan SCAN = new PlanNode.TableScan(
            0,
            1,
            "facts",
            List.of(new PlanNode.ScanColumn(COLUMN, 1, -1)),
            Expression.Literal.TRUE,
            List.of(COLUMN),
            false);
    private static final DataFile FILE = new DataFile(1, 2, 3, 4, 5, 6, List.of(7L));
    private static final Map<Integer, String> NAMES = Map.of(1, "id");

    @Test
    void distinguishesFilesWithEqualIds() {
        assertThat(List.of(
                        computeKey(FILE, NAMES),
                        computeKey(FILE, Map.of()),
                        computeKey(FILE, Map.of(1, "other")),
                        computeKey(new DataFile(1, 9, 3, 4, 5, 6, List.of(7L)), NAMES),
                        computeKey(new DataFile(1, 2, 9, 4, 5, 6, List.of(7L)), NAMES),
                        computeKey(new DataFile(1, 2, 3, 9, 5, 6, List.of(7L)), NAMES),
                        computeKey(new DataFile(1, 2, 3, 4, 5, 6, List.of(9L)), NAMES)))
                .doesNotHaveDuplicates();
    }

    @Test
    void ignoresReplicasAndUnreadColumns() {
        assertThat(computeKey(new DataFile(1, 2, 3, 4, 9, 9, List.of(7L)), Map.of(1, "id", 2, "note")))
                .isEqualTo(computeKey(FILE, NAMES));
    }

    private static ByteString computeKey(DataFile file, Map<Integer, String> namesByColumnId) {
        return new CacheKeyBuilder()
                .addFile(SCAN, file, new ColumnMapping(namesByColumnId))
                .buildKey();
    }
}
