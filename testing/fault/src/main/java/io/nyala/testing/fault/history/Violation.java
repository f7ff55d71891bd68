package io.nyala.testing.fault.history;

/** A broken promise, P1 to P6, with the evidence. */
record Violation(String promise, String description) {
    static Violation createForCall(String promise, Event.Call call, String problem) {
        return new Violation(
                promise,
                "%s (session %d on %s, %d to %d ms)"
                        .formatted(problem, call.session(), call.coordinator(), call.startMillis(), call.endMillis()));
    }
}
