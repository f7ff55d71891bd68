package io.nyala.metadata;

/** The values of one tag of FileAttributes in a manifest. At least one file has a value. */
public interface AttributeColumn {
    /** Whether every file has a value. */
    boolean isComplete();

    long getMinimum();

    long getMaximum();

    boolean hasValue(int fileIndex);

    /** The result is arbitrary for a file without a value. */
    long getValue(int fileIndex);
}
