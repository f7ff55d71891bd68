package io.nyala.vector.type;

/** The flat vector class that holds the values of a DataType. */
public enum PhysicalType {
    LONG,
    DOUBLE,
    INT128,
    BYTES,
    OBJECT,
    LIST,
    STRUCT
}
