package io.nyala.coordinator.system;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VirtualTable;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a system table: a source of objects of type T, and for each column a function of such an object.
 * A scan computes only the columns that it reads.
 */
final class SystemTable<T> {
    /** Produces a table's objects. It may omit those that restrictions rule out. */
    @FunctionalInterface
    interface RowSupplier<T> {
        Stream<T> streamRows(CatalogView catalog, ScanRestrictions restrictions);
    }

    @FunctionalInterface
    interface ValueGetter<T> {
        @Nullable
        Object getValue(T row);
    }

    @FunctionalInterface
    interface ContextualGetter<T> {
        @Nullable
        Object getValue(CatalogView catalog, T row);
    }

    /** @param getter null if every row has constantValue */
    private record Field<T>(
            String name,
            DataType type,
            @Nullable ContextualGetter<T> getter,
            @Nullable Object constantValue) {}

    private final String name;
    private final RowSupplier<T> supplier;
    private final ToDoubleFunction<MetadataSnapshot> estimator;
    private final List<Field<T>> fields = new ArrayList<>();

    private boolean mayBlock;

    private SystemTable(String name, ToDoubleFunction<MetadataSnapshot> estimator, RowSupplier<T> supplier) {
        this.name = name;
        this.estimator = estimator;
        this.supplier = supplier;
    }

    /** Defines a table whose size does not follow the number of relations. */
    static <T> SystemTable<T> ofSmall(String name, Function<CatalogView, Stream<T>> supplier) {
        return new SystemTable<>(name, _ -> 20, (catalog, _) -> supplier.apply(catalog));
    }

    static <T> SystemTable<T> ofRelations(String name, double rowsPerRelation, RowSupplier<T> supplier) {
        return new SystemTable<>(
                name, snapshot -> rowsPerRelation * (snapshot.getRelations().size() + 50), supplier);
    }

    /** Like Stream.flatMap, whose iterator would buffer all rows of one parent, such as the files of a table. */
    static <P, R> Stream<R> flatMapLazily(Stream<P> parents, Function<P, Stream<R>> mapper) {
        Iterator<P> iterator = parents.iterator();
        return StreamSupport.stream(
                new Spliterators.AbstractSpliterator<R>(Long.MAX_VALUE, Spliterator.ORDERED) {
                    private Spliterator<R> rows = Spliterators.emptySpliterator();

                    @Override
                    public boolean tryAdvance(Consumer<? super R> action) {
                        while (!rows.tryAdvance(action)) {
                            if (!iterator.hasNext()) {
                                return false;
                            }
                            rows = mapper.apply(iterator.next()).spliterator();
                        }
                        return true;
                    }
                },
                false);
    }

    /** Defines a relation for a kind of object that does not exist here, and that clients nevertheless query. */
    static SystemTable<Object> ofEmpty(String name, String declarations) {
        return new SystemTable<>(name, _ -> 0, (_, _) -> Stream.empty()).addNulls(declarations);
    }

    /** @param declarations columns as in "a oid, b c text[]", with type names from pg_type. All get the same value */
    SystemTable<T> addColumns(String declarations, ValueGetter<T> getter) {
        return addFields(declarations, (_, row) -> getter.getValue(row), null);
    }

    SystemTable<T> addLookups(String declarations, ContextualGetter<T> getter) {
        return addFields(declarations, getter, null);
    }

    SystemTable<T> addConstants(String declarations, Object value) {
        return addFields(declarations, null, value);
    }

    SystemTable<T> addNulls(String declarations) {
        return addFields(declarations, null, null);
    }

    /** For a table that asks other workers for its rows. */
    SystemTable<T> markBlocking() {
        mayBlock = true;
        return this;
    }

    String getName() {
        return name;
    }

    List<Column> getColumns() {
        return IntStream.range(0, fields.size())
                .mapToObj(index -> new Column(
                        index + 1, fields.get(index).name(), fields.get(index).type(), false))
                .toList();
    }

    VirtualTable bindTo(CatalogView catalog) {
        return new VirtualTable() {
            @Override
            public String getName() {
                return name;
            }

            @Override
            public List<String> getColumnNames() {
                return fields.stream().map(Field::name).toList();
            }

            @Override
            public List<DataType> getColumnTypes() {
                return fields.stream().map(Field::type).toList();
            }

            @Override
            public boolean mayBlock() {
                return mayBlock;
            }

            @Override
            public double estimateRowCount() {
                return estimator.applyAsDouble(catalog.getSnapshot());
            }

            @Override
            public Iterator<Batch> readBatches(PlanNode.VirtualScan scan) {
                List<Field<T>> scannedFields =
                        scan.columnIndexes().stream().map(fields::get).toList();
                // An object can refer to a whole decoded definition, so only its values wait for the end of the batch.
                return supplier.streamRows(catalog, new ScanRestrictions(scan))
                        .map(object -> computeValues(catalog, scannedFields, object))
                        .gather(Gatherers.windowFixed(Batch.TARGET_ROW_COUNT))
                        .map(rows -> new Batch(
                                IntStream.range(0, scannedFields.size())
                                        .mapToObj(index -> buildVector(scannedFields.get(index), index, rows))
                                        .toArray(Vector[]::new),
                                rows.size()))
                        .iterator();
            }
        };
    }

    private SystemTable<T> addFields(
            String declarations, @Nullable ContextualGetter<T> getter, @Nullable Object constantValue) {
        for (String declaration : declarations.split(",", -1)) {
            List<String> words = List.of(declaration.strip().split(" ", -1));
            DataType type = parseType(words.getLast());
            words.subList(0, words.size() - 1)
                    .forEach(fieldName -> fields.add(new Field<>(fieldName, type, getter, constantValue)));
        }
        return this;
    }

    static DataType parseType(String typeName) {
        if (typeName.endsWith("[]")) {
            return DataType.ofArray(parseType(typeName.substring(0, typeName.length() - 2)));
        } else if (typeName.endsWith("vector")) {
            return typeName.equals("int2vector") ? DataType.INT2VECTOR : DataType.OIDVECTOR;
        }
        return DataType.of(Arrays.stream(TypeKind.values())
                .filter(kind -> kind.getCatalogName().equals(typeName))
                .findFirst()
                .orElseThrow());
    }

    /** A constant field gets no value. */
    private static <T> @Nullable Object[] computeValues(CatalogView catalog, List<Field<T>> fields, T object) {
        @Nullable Object[] values = new Object[fields.size()];
        for (int index = 0; index < values.length; index++) {
            ContextualGetter<T> getter = fields.get(index).getter();
            values[index] = getter == null ? null : getter.getValue(catalog, object);
        }
        return values;
    }

    private static Vector buildVector(Field<?> field, int fieldIndex, List<@Nullable Object[]> rows) {
        if (field.getter() == null) {
            return ConstantVector.of(field.type(), field.constantValue(), rows.size());
        }
        VectorBuilder builder = VectorBuilder.create(field.type(), rows.size());
        rows.forEach(row -> builder.appendValue(row[fieldIndex]));
        return builder.build();
    }
}
