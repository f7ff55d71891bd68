package io.nyala.coordinator.system;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column of a system table whose rows are protobuf messages. */
record MessageColumn(String name, String typeName, Function<Message, @Nullable Object> getter) {
    /** Flattens nested messages. A field x_nanos becomes x_ms, x_micros becomes x_time, and an empty string NULL. */
    static List<MessageColumn> listColumns(Descriptor descriptor) {
        return descriptor.getFields().stream()
                .flatMap(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                        ? listColumns(field.getMessageType()).stream()
                                .map(column -> new MessageColumn(
                                        column.name,
                                        column.typeName,
                                        row -> column.getter.apply((Message) row.getField(field))))
                        : Stream.of(ofField(field)))
                .toList();
    }

    static <T extends Message> SystemTable<T> addColumns(SystemTable<T> table, Descriptor descriptor) {
        listColumns(descriptor)
                .forEach(column -> table.addColumns(column.name + " " + column.typeName, column.getter::apply));
        return table;
    }

    private static MessageColumn ofField(FieldDescriptor field) {
        String name = field.getName();
        if (name.endsWith("_nanos")) {
            return new MessageColumn(
                    name.replace("_nanos", "_ms"), "float8", row -> (Long) row.getField(field) / 1000 / 1e3);
        } else if (name.endsWith("_micros")) {
            return new MessageColumn(name.replace("_micros", "_time"), "timestamptz", row -> row.getField(field));
        } else if (field.isRepeated()) {
            return new MessageColumn(name, "text[]", row -> row.getField(field));
        } else if (field.getJavaType() == FieldDescriptor.JavaType.STRING) {
            return new MessageColumn(name, "text", row -> row.hasField(field) ? row.getField(field) : null);
        }
        return new MessageColumn(
                name,
                field.getJavaType() == FieldDescriptor.JavaType.INT ? "int4" : "int8",
                row -> ((Number) row.getField(field)).longValue());
    }
}
