package io.nyala.common;

/** The time source of protocol logic, injected so that tests and simulations control it. */
@FunctionalInterface
public interface MonotonicClock {
    MonotonicClock SYSTEM = System::nanoTime;

    long getNanos();
}
