package io.nyala.testing.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test of the right behavior as expected to fail. The test runs, and is reported as skipped if it ends with an
 * AssertionError whose message contains {@link #failure}. Any other failure is reported, and so is a pass. Name the
 * assertion with AssertJ's {@code as(...)}, or with the description of {@link Await#waitUntil}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBugExtension.class)
public @interface KnownBug {
    /** The bug's id in the README's known issues. */
    String id();

    /** A part of the message of the assertion that the bug violates. */
    String failure();

    /** For a race that the test cannot force. The test may then also pass. */
    boolean isIntermittent() default false;
}
