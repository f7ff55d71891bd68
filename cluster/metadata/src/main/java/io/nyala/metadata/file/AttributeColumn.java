package io.nyala.metadata.file;

/** The values of one tag of FileAttributes in a manifest. At least one file has a value. */
public interface AttributeColumn {
    /** Whether every file has a value. */
    boolean isComplete();

    long getMinimum();

    long getMaximum();

    /** Returns a lower bound of the values of the files from firstIndex to endIndex - 1. */
    long findMinimum(int firstIndex, int endIndex);

    long findMaximum(int firstIndex, int endIndex);

    boolean hasValue(int fileIndex);

    /** The result is arbitrary for a file without a value. */
    long getValue(int fileIndex);
}
