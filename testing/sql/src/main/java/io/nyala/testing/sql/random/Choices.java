package io.nyala.testing.sql.random;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The seeded source of a generator's decisions. */
final class Choices {
    private final SplittableRandom random;

    Choices(long seed) {
        random = new SplittableRandom(seed);
    }

    int chooseBelow(int bound) {
        return random.nextInt(bound);
    }

    boolean chooseWithPercent(int percent) {
        return random.nextInt(100) < percent;
    }

    <T> T chooseFrom(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    String chooseFrom(String... options) {
        return options[random.nextInt(options.length)];
    }

    /** Returns between 1 and maxCount results of generator. */
    <T> List<T> generateList(int maxCount, Supplier<T> generator) {
        return Stream.generate(generator).limit(1 + chooseBelow(maxCount)).toList();
    }

    /** Integers are the most frequent, since most joins and arithmetic use them. */
    ValueType chooseType() {
        return chooseWithPercent(35) ? ValueType.INTEGER : chooseFrom(List.of(ValueType.values()));
    }
}
