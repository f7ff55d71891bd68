package io.nyala.storage.local;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Returns items in proportion to their weights, and spreads the turns of each item evenly, from a random start. Thread-safe. */
final class WeightedRoundRobin<T> {
    @GuardedBy("this")
    private final Map<T, Double> creditsByItem = new HashMap<>();

    /** Returns empty if weightsByItem is empty. Its weights must be positive, and may differ at each call. */
    synchronized Optional<T> chooseItem(Map<T, Long> weightsByItem) {
        double totalWeight =
                weightsByItem.values().stream().mapToDouble(Long::doubleValue).sum();
        weightsByItem.forEach((item, weight) -> creditsByItem.compute(
                item,
                (_, credit) -> weight / totalWeight
                        + (credit == null ? ThreadLocalRandom.current().nextDouble() : credit)));
        Optional<T> item = creditsByItem.entrySet().stream()
                .filter(entry -> weightsByItem.containsKey(entry.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
        item.ifPresent(chosenItem -> creditsByItem.merge(chosenItem, -1.0, Double::sum));
        return item;
    }
}
