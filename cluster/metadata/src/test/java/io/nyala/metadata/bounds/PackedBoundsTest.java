package io.nyala.metadata.bounds;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PackedBoundsTest {
    private static final int COLUMN_ID = 1;
    private static final int FILE_COUNT = 100;

    private final TestLog log = new TestLog();

    static Stream<Arguments> listValues() {
        return Stream.of(
                Arguments.of(DataType.BIGINT, List.of(Long.MIN_VALUE, -1L, 0L, 255L, 256L, Long.MAX_VALUE)),
                Arguments.of(
                        DataType.DOUBLE,
                        List.of(Double.NEGATIVE_INFINITY, -2.5, -Double.MIN_VALUE, -0.0, 0.0, 1e300, Double.NaN)),
                Arguments.of(
                        DataType.ofNumeric(30, 2),
                        Stream.of("-0.01", "0.00", "92233720368547758.07")
                                .map(BigDecimal::new)
                                .toList()),
                Arguments.of(
                        DataType.ofNumeric(30, 2),
                        Stream.of("-0.01", "1.00", "92233720368547758.08")
                                .map(BigDecimal::new)
                                .toList()),
                Arguments.of(
                        DataType.TEXT,
                        List.of(
                                "",
                                "a",
                                "aaaaaaaa",
                                "aaaaaaaaz",
                                "aaaaaaab",
                                "a".repeat(15) + "é",
                                "a".repeat(16) + "\uD83D\uDE00",
                                "é")));
    }

    @ParameterizedTest
    @MethodSource("listValues")
    void filesBlocksAndManifestsContainTheirValues(DataType type, List<Object> choices) {
        Random random = new Random(1);
        List<List<Object>> valuesByFile = new ArrayList<>();
        for (int index = 0; index < FILE_COUNT; index++) {
            valuesByFile.add(
                    Stream.generate(() -> random.nextInt(9) == 0 ? null : choices.get(random.nextInt(choices.size())))
                            .limit(1 + random.nextInt(3))
                            .toList());
        }
        log.addFiles(IntStream.range(0, FILE_COUNT)
                .mapToObj(index ->
                        log.createFile(index, "north").withAttributes(collectBounds(type, valuesByFile.get(index))))
                .toList());

        ColumnBounds bounds = readBounds(type);

        for (int index = 0; index < FILE_COUNT; index++) {
            List<Object> values = valuesByFile.get(index);
            for (ValueBounds range : List.of(
                    bounds.getFileBounds(index),
                    bounds.getBlockBounds(index / 2 * 2, index / 2 * 2 + 2),
                    bounds.getManifestBounds())) {
                values.forEach(value -> assertThat(range.mergeBounds(ValueBounds.ofValue(value)))
                        .isEqualTo(range));
            }
            if (bounds.isExact(index) && bounds.getFileBounds(index).mayHaveValue()) {
                assertThat(values)
                        .contains(
                                bounds.getFileBounds(index).minimum(),
                                bounds.getFileBounds(index).maximum());
            }
        }
    }

    @Test
    void boundsOfANarrowerTypeAreConverted() {
        DataType type = DataType.ofNumeric(20, 4);
        log.addFiles(List.of(log.createFile(0, "north").withAttributes(collectBounds(DataType.INTEGER, List.of(-5L)))));
        assertThat(readBounds(DataType.BIGINT).getFileBounds(0)).isEqualTo(ValueBounds.ofValue(-5L));
        assertThat(readBounds(DataType.DOUBLE).getManifestBounds()).isEqualTo(ValueBounds.ofValue(-5.0));
        assertThat(readBounds(type).getManifestBounds()).isEqualTo(ValueBounds.ofValue(new BigDecimal("-5.0000")));
    }

    @Test
    void oneManifestHoldsBoundsOfSeveralTypes() {
        DataType type = DataType.ofNumeric(20, 4);
        log.addFiles(List.of(
                log.createFile(0, "north").withAttributes(collectBounds(DataType.INTEGER, List.of(5L))),
                log.createFile(1, "north")
                        .withAttributes(collectBounds(DataType.ofNumeric(14, 2), List.of(new BigDecimal("-1.25")))),
                log.createFile(2, "north").withAttributes(collectBounds(type, List.of(new BigDecimal("7.0001")))),
                log.createFile(3, "north")));

        ColumnBounds bounds = readBounds(type);

        assertThat(bounds.getFileBounds(1)).isEqualTo(ValueBounds.ofValue(new BigDecimal("-1.2500")));
        assertThat(bounds.getBlockBounds(0, 3))
                .isEqualTo(ValueBounds.ofRange(new BigDecimal("-1.2500"), new BigDecimal("7.0001"), false));
        assertThat(bounds.getManifestBounds()).isEqualTo(ValueBounds.UNKNOWN);
        assertThat(IntStream.range(0, 4).filter(bounds::isExact)).containsExactly(0, 1, 2);
        assertThat(readBounds(DataType.ofNumeric(14, 2)).getFileBounds(2)).isEqualTo(ValueBounds.UNKNOWN);
    }

    @Test
    void boundsThatCannotBeConvertedAreMissingUntilTheyAreReplaced() {
        NewFile file = log.createFile(0, "north")
                .withAttributes(collectBounds(DataType.ofNumeric(5, 1), List.of(new BigDecimal("5.0"))));
        log.addFiles(List.of(file));
        Column widened = new Column(COLUMN_ID, "weight", DataType.DOUBLE, false);
        assertThat(readBounds(DataType.DOUBLE)).isEqualTo(ColumnBounds.UNKNOWN);
        assertThat(BoundColumns.findFilesWithoutBounds(log.getTable(), getManifest(), widened).stream())
                .containsExactly(0);

        FileAttributes added = collectBounds(DataType.DOUBLE, List.of(5.0));
        log.commit(new Change.SetFileAttributes(
                TABLE_ID,
                List.of(file.fileId(), -1L),
                List.of(BoundsCollector.mergeAttributes(file.attributes(), List.of(COLUMN_ID), added), added)));

        assertThat(getManifest().getAttributes(0)).isEqualTo(added);
        assertThat(BoundColumns.findFilesWithoutBounds(log.getTable(), getManifest(), widened).stream())
                .isEmpty();
    }

    @Test
    void chosenColumnsOfAWideTableFitTheBudget() {
        IntStream.range(0, 50)
                .forEach(index -> log.commit(new Change.AddColumn(
                        TABLE_ID, 0, "c" + index, index == 40 ? DataType.TIMESTAMP : DataType.BIGINT, false)));
        assertThat(BoundColumns.chooseColumnIds(log.getTable())).containsExactly(1, 45, 5, 6, 7);

        log.commit(BoundColumns.createPreference(TABLE_ID, List.of(4, 30)));

        assertThat(BoundColumns.chooseColumnIds(log.getTable())).containsExactly(4, 30, 1, 45);
    }

    @Test
    void veryLargeCommitOmitsBoundsAndKeepsOtherAttributes() {
        FileAttributes other = new FileAttributes(new int[] {0}, new long[] {7});
        NewFile file = log.createFile(0, "north")
                .withAttributes(BoundsCollector.mergeAttributes(
                        other, List.of(), collectBounds(DataType.INTEGER, List.of(5L))));
        Change large = new Change.AddFiles(
                TABLE_ID, Collections.nCopies(BulkCommits.MAX_FILE_COUNT_WITH_BOUNDS, file), WriteStatistics.EMPTY);
        Change small = new Change.OverwritePartitions(TABLE_ID, List.of(file), WriteStatistics.EMPTY);

        assertThat(BulkCommits.limitBounds(List.of(large)).getFirst()).isSameAs(large);
        assertThat(BulkCommits.limitBounds(List.of(large, small)).getLast())
                .isEqualTo(new Change.OverwritePartitions(
                        TABLE_ID, List.of(file.withAttributes(other)), WriteStatistics.EMPTY));
    }

    private Manifest getManifest() {
        return log.getTable().getManifests().getFirst();
    }

    private ColumnBounds readBounds(DataType type) {
        return ColumnBounds.ofStoredColumn(log.getTable(), getManifest(), COLUMN_ID, type);
    }

    private static FileAttributes collectBounds(DataType type, List<Object> values) {
        BoundsCollector collector =
                new BoundsCollector(List.of(new Column(COLUMN_ID, "weight", type, false)), List.of(COLUMN_ID));
        values.forEach(value -> collector.addVector(0, ConstantVector.of(type, value, 2)));
        return collector.build();
    }
}
