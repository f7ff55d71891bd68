package io.nyala.optimizer.rollup;

import java.util.function.Supplier;

/** Ends the attempt to compute an aggregate from one rollup. */
final class MismatchException extends Exception {
    private static final long serialVersionUID = 1;

    final transient Supplier<String> reason;

    MismatchException(Supplier<String> reason) {
        super(null, null, false, false);
        this.reason = reason;
    }
}
