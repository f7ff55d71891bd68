package io.nyala.coordinator.copy;

import io.nyala.vector.BytesVectorBuilder;

/** Splits a row of a RowSplitter into undecoded fields. */
@FunctionalInterface
interface FieldParser {
    /** Appends one field to each of fields. May modify the row, which is bytes[start..end). */
    void parseFields(byte[] bytes, int start, int end, BytesVectorBuilder[] fields);
}
