package io.nyala.testing.harness;

import org.opentest4j.TestAbortedException;

/** A program or privilege that a test needs. Without it the test is skipped, or fails if the variable CI is true. */
public final class Prerequisite {
    private Prerequisite() {}

    public static void require(boolean isPresent, String description) {
        if (!isPresent) {
            throw createMissingException(description);
        }
    }

    public static RuntimeException createMissingException(String description) {
        String message = "a prerequisite is missing: " + description;
        return "true".equals(System.getenv("CI"))
                ? new IllegalStateException(message)
                : new TestAbortedException(message);
    }
}
