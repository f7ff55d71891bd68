package io.nyala.execution.filter;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An operator's offer of a runtime filter to the scans below it. */
public interface FilterProvider {
    /** Called while the fragment is compiled. Returns the future after which getFilter may be called. */
    CompletableFuture<Void> subscribe();

    /** Returns the filter, or null if there is no useful one. */
    @Nullable
    RuntimeFilter getFilter();

    /** Whether the filter, and the operator that offers it, reject NULL. */
    boolean rejectsNull();
}
