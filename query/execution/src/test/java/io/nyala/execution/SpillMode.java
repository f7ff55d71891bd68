package io.nyala.execution;

import java.nio.file.Path;

/** The configurations under which the operator tests run. */
public enum SpillMode {
    IN_MEMORY,

    /** Inputs of any size reach recursive partitioning, merge passes and the paths for skewed keys. */
    FORCED;

    public TestEngine createEngine(Path spillDirectory) {
        return new TestEngine(this == FORCED ? spillDirectory : null);
    }
}
