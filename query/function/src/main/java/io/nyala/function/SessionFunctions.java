package io.nyala.function;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates functions that read the session or the metadata snapshot, such as current_user, metadata_version,
 * format_type and the regclass casts. The optimizer folds such calls or places them on the coordinator.
 */
@FunctionalInterface
public interface SessionFunctions {
    /** The implementation on nodes other than the coordinator. */
    SessionFunctions UNAVAILABLE = (name, _) -> {
        throw new IllegalStateException("function " + name + " can be evaluated on the coordinator only");
    };

    /** Arguments and result are boxed values. Called from any thread. */
    @Nullable
    Object invokeFunction(String name, List<Object> arguments);
}
