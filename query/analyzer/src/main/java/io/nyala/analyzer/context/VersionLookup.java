package io.nyala.analyzer.context;

/** Resolves the argument of FOR SYSTEM_TIME AS OF. */
@FunctionalInterface
public interface VersionLookup {
    /** Returns the metadata version that was current at timeMicros. Throws if the snapshot of the analysis cannot tell. */
    long findVersion(long timeMicros);
}
