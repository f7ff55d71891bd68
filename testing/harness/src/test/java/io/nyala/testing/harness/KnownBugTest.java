package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.TestExecutionResult.Status.ABORTED;
import static org.junit.platform.engine.TestExecutionResult.Status.FAILED;
import static org.junit.platform.engine.TestExecutionResult.Status.SUCCESSFUL;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.testkit.engine.EngineTestKit;

class KnownBugTest {
    /** Surefire does not run nested classes. */
    static class Examples {
        @Test
        @KnownBug(id = "example", failure = "row count")
        void failsAtTheAssertion() {
            assertThat(1).as("row count").isZero();
        }

        @Test
        @KnownBug(id = "example", failure = "row count")
        void failsAtAnotherAssertion() {
            assertThat(1).as("file count").isZero();
        }

        @Test
        @KnownBug(id = "example", failure = "row count")
        void throwsException() {
            throw new IllegalStateException("row count");
        }

        @Test
        @KnownBug(id = "example", failure = "row count")
        void passes() {
            assertThat(0).as("row count").isZero();
        }

        @Test
        @KnownBug(id = "example", failure = "row count", isIntermittent = true)
        void passesIntermittently() {
            assertThat(0).as("row count").isZero();
        }

        @Test
        @Timeout(1)
        @KnownBug(id = "example", failure = "row count", isIntermittent = true)
        void timesOutIntermittently() throws InterruptedException {
            Thread.currentThread().join();
        }
    }

    @Test
    void acceptsOnlyTheStatedFailure() {
        Map<String, TestExecutionResult.Status> statuses = EngineTestKit.engine("junit-jupiter")
                .selectors(selectClass(Examples.class))
                .execute()
                .testEvents()
                .finished()
                .stream()
                .collect(Collectors.toMap(
                        event -> event.getTestDescriptor().getDisplayName(),
                        event -> event.getRequiredPayload(TestExecutionResult.class)
                                .getStatus()));
        assertThat(statuses)
                .isEqualTo(Map.of(
                        "failsAtTheAssertion()", ABORTED,
                        "failsAtAnotherAssertion()", FAILED,
                        "throwsException()", FAILED,
                        "passes()", FAILED,
                        "passesIntermittently()", SUCCESSFUL,
                        "timesOutIntermittently()", FAILED));
    }
}
