package io.nyala.optimizer;

import com.google.protobuf.ByteString;
import io.nyala.plan.rollup.RollupDefinition;

/** A rollup that a plan may use. Its encoding identifies it. */
public record Rollup(String name, RollupDefinition definition, ByteString encodedDefinition) {
    public Rollup(String name, RollupDefinition definition) {
        this(name, definition, definition.encodeDefinition());
    }
}
