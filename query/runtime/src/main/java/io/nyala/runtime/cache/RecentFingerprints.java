package io.nyala.runtime.cache;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A direct-mapped table of hash codes, in which each replaces the previous one of its slot. Thread-safe. */
final class RecentFingerprints {
    private final AtomicIntegerArray slots;

    /** @param slotCount a power of two */
    RecentFingerprints(int slotCount) {
        slots = new AtomicIntegerArray(slotCount);
    }

    /** Returns whether the table already had fingerprint. */
    boolean recordFingerprint(int fingerprint) {
        return slots.getAndSet(HashCommon.mix(fingerprint) & (slots.length() - 1), fingerprint) == fingerprint;
    }
}
