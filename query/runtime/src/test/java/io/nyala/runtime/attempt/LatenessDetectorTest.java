package io.nyala.runtime.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatenessDetectorTest {
    private static final long MILLIS = 1_000_000;

    @Test
    void namesTheNodeThatIsFarBehindItsPeers() {
        LatenessDetector detector = createDetector(10, 1);
        IntStream.range(1, 9).forEach(nodeIndex -> detector.recordFinish(nodeIndex, 50 * MILLIS));

        assertThat(detector.findLateNodes(340 * MILLIS, _ -> false, _ -> false).nodeIndexes())
                .isEmpty();
        assertThat(detector.findLateNodes(360 * MILLIS, _ -> false, _ -> false))
                .isEqualTo(new LatenessDetector.LateNodes(List.of(9), true));
    }

    @Test
    void namesANodeWithCostlyRowsOnlyIfItIsSilent() {
        LatenessDetector detector = createDetector(10, 1);
        IntStream.range(1, 9).forEach(nodeIndex -> detector.recordFinish(nodeIndex, 50 * MILLIS));
        assertThat(detector.findLateNodes(5000 * MILLIS, _ -> false, _ -> true).nodeIndexes())
                .isEmpty();

        detector.takeDueProbes(5000 * MILLIS);
        assertThat(detector.findLateNodes(5300 * MILLIS, _ -> false, _ -> true).nodeIndexes())
                .containsExactly(9);
    }

    @Test
    void allowsANodeWithMoreWorkMoreTime() {
        LatenessDetector detector = createDetector(10, 20);
        IntStream.range(1, 9).forEach(nodeIndex -> detector.recordFinish(nodeIndex, 50 * MILLIS));

        assertThat(detector.findLateNodes(2000 * MILLIS, _ -> false, _ -> false).nodeIndexes())
                .isEmpty();
    }

    @Test
    void namesASilentNodeWithoutPeersButDoesNotConfirmIt() {
        LatenessDetector detector = createDetector(2, 1);

        assertThat(detector.takeDueProbes(120 * MILLIS)).containsExactly(1);
        assertThat(detector.findLateNodes(320 * MILLIS, _ -> false, _ -> false))
                .isEqualTo(new LatenessDetector.LateNodes(List.of(1), false));
    }

    @Test
    void waitsForANodeThatAnswersAndIsRunning() {
        LatenessDetector detector = createDetector(2, 1);
        detector.takeDueProbes(120 * MILLIS);
        detector.recordProgress(1, 125 * MILLIS, false, 0);

        assertThat(detector.findLateNodes(5000 * MILLIS, _ -> false, _ -> false).nodeIndexes())
                .isEmpty();
    }

    @Test
    void namesNobodyWhenManyNodesAreSilent() {
        LatenessDetector detector = createDetector(50, 1);

        assertThat(detector.takeDueProbes(120 * MILLIS)).hasSize(49);
        assertThat(detector.findLateNodes(1000 * MILLIS, _ -> false, _ -> false).nodeIndexes())
                .isEmpty();
    }

    private static LatenessDetector createDetector(int nodeCount, double lastNodeWork) {
        double[] workNanos = new double[nodeCount];
        Arrays.fill(workNanos, 1, nodeCount, 1);
        workNanos[nodeCount - 1] = lastNodeWork;
        return new LatenessDetector(workNanos);
    }
}
