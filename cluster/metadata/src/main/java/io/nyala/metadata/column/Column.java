package io.nyala.metadata.column;

import io.nyala.vector.type.DataType;

/** @param id unique within the relation, from 1, and never reused; also the attribute number in pg_attribute */
public record Column(int id, String name, DataType type, boolean notNull) {}
