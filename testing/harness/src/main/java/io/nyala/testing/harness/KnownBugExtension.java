package io.nyala.testing.harness;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Decides the outcome of a test that is marked with {@link KnownBug}. */
final class KnownBugExtension implements TestExecutionExceptionHandler, AfterTestExecutionCallback {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable error) {
        checkOutcome(getKnownBug(context), error);
    }

    @Override
    public void afterTestExecution(ExtensionContext context) {
        if (context.getExecutionException().isEmpty()) {
            checkOutcome(getKnownBug(context), null);
        }
    }

    /** @param error null if the test method returned */
    static void checkOutcome(KnownBug bug, @Nullable Throwable error) {
        if (error == null) {
            if (!bug.isIntermittent()) {
                throw new AssertionError("known bug " + bug.id()
                        + " no longer shows; remove @KnownBug and the entry in the known issues");
            }
        } else if (error instanceof AssertionError
                && String.valueOf(error.getMessage()).contains(bug.failure())) {
            throw new TestAbortedException("known bug " + bug.id() + " shows", error);
        } else {
            throw new AssertionError(
                    "the test of known bug %s did not fail at the assertion \"%s\", but with %s"
                            .formatted(bug.id(), bug.failure(), error),
                    error);
        }
    }

    private static KnownBug getKnownBug(ExtensionContext context) {
        return context.getRequiredTestMethod().getAnnotation(KnownBug.class);
    }
}
