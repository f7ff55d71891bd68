package io.nyala.common;

import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Confines a failure to one step of a service loop, such as one record or one rollup. A step must be safe to repeat or skip
 * after an exception, a stack overflow or a full heap. Any other Error ends the node. The thread of the loop itself belongs in
 * FatalErrors.wrapEssential.
 */
public final class ServiceSteps {
    public interface Step {
        void run() throws IOException;
    }

    public interface ValueStep<T> {
        T call() throws IOException;
    }

    private ServiceSteps() {}

    public static void runStep(Step step, Consumer<Throwable> failureHandler) {
        callStep(
                () -> {
                    step.run();
                    return true;
                },
                failure -> {
                    failureHandler.accept(failure);
                    return false;
                });
    }

    /** Returns the result of step, or else that of failureHandler. */
    public static <T> T callStep(ValueStep<T> step, Function<Throwable, T> failureHandler) {
        try {
            return step.call();
        } catch (IOException | RuntimeException | StackOverflowError | OutOfMemoryError e) {
            return failureHandler.apply(e);
        } catch (Error e) {
            FatalErrors.exitProcess("the thread " + Thread.currentThread().getName(), e);
            throw e;
        }
    }
}
