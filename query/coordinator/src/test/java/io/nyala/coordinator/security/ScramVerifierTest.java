package io.nyala.coordinator.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScramVerifierTest {
    private static final String KEYS = "$" + "A".repeat(43) + "=:" + "A".repeat(43) + "=";

    @Test
    void ignoresAStoredVerifierWithAnOversizedSalt() {
        assertThat(ScramVerifier.parseText("SCRAM-SHA-256$4096:" + "c2Fs".repeat(1 << 20) + KEYS))
                .isEmpty();
    }

    @Test
    void readsAStoredVerifierWithManyIterations() {
        assertThat(ScramVerifier.parseText("SCRAM-SHA-256$9999999:c2Fs" + KEYS)).isPresent();
    }
}
