package io.nyala.runtime.history;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ring buffer of the items that were added last. Lock-free. */
final class RecentItems<T> {
    private final AtomicReferenceArray<@Nullable T> items;
    private final AtomicLong addedCount = new AtomicLong();

    RecentItems(int capacity) {
        items = new AtomicReferenceArray<>(capacity);
    }

    /** Returns the item that this one displaces. */
    @Nullable
    T addItem(T item) {
        return items.getAndSet((int) (addedCount.getAndIncrement() % items.length()), item);
    }

    /** Returns the oldest first, apart from items that are added meanwhile. */
    Stream<T> streamItems() {
        long oldestIndex = addedCount.get();
        return LongStream.range(oldestIndex, oldestIndex + items.length())
                .mapToObj(index -> items.get((int) (index % items.length())))
                .filter(Objects::nonNull);
    }
}
