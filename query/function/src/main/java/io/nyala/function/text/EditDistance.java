package io.nyala.function.text;

import java.util.stream.IntStream;

/** The Levenshtein distance, for suggesting near names. */
public final class EditDistance {
    private EditDistance() {}

    public static int computeDistance(String left, String right) {
        int[] distances = IntStream.rangeClosed(0, right.length()).toArray();
        for (int leftIndex = 0; leftIndex < left.length(); leftIndex++) {
            int diagonal = distances[0]++;
            for (int rightIndex = 0; rightIndex < right.length(); rightIndex++) {
                int substitution = diagonal + (left.charAt(leftIndex) == right.charAt(rightIndex) ? 0 : 1);
                diagonal = distances[rightIndex + 1];
                distances[rightIndex + 1] = Math.min(substitution, Math.min(diagonal, distances[rightIndex]) + 1);
            }
        }
        return distances[right.length()];
    }
}
