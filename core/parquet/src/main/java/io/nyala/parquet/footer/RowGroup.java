package io.nyala.parquet.footer;

import java.util.List;

/** @param chunks indexed by FileColumn.Leaf.chunkIndex */
public record RowGroup(int rowCount, List<ColumnChunk> chunks, boolean isWrittenByNyala) {}
