package io.nyala.daemon;

import java.util.random.RandomGenerator;

/**
 * Follows a value to within a tenth, and hides its small changes. The result is redrawn when the value leaves a secret
 * interval, since a writer could move it to the boundary of a known one. Thread-safe.
 */
final class BlurredValue {
    private final RandomGenerator random;
    private double lowerBound;
    private double upperBound;
    private double result;

    BlurredValue(RandomGenerator random) {
        this.random = random;
    }

    synchronized double blurValue(double value) {
        if (value < lowerBound || value > upperBound) {
            lowerBound = value * random.nextDouble(0.95, 0.98);
            upperBound = value * random.nextDouble(1.02, 1.05);
            result = value * random.nextDouble(0.95, 1);
        }
        return result;
    }
}
