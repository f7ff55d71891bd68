package io.nyala.optimizer.estimate;

/** The scan or other origin that some columns share, compared by identity. Its size bounds their combinations. */
final class ColumnSource {
    final double totalRowCount;
    /** The rows that pass the source's own filter. */
    double filteredRowCount;

    ColumnSource(double totalRowCount) {
        this.totalRowCount = Math.max(1, totalRowCount);
        this.filteredRowCount = this.totalRowCount;
    }
}
