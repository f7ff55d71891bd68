package io.nyala.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.coordinator.security.ScramVerifier;
import org.junit.jupiter.api.Test;

/** Uses the example exchange of RFC 7677, whose password is "pencil". */
class ScramExchangeTest {
    private static final ScramVerifier VERIFIER = ScramVerifier.parseText(
                    "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU=")
            .orElseThrow();
    private static final String CLIENT_FIRST = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    private static final String SERVER_NONCE = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    private static final String CLIENT_FINAL =
            "c=biws,r=rOprNGfwEbeRWgbNEkqO" + SERVER_NONCE + ",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    @Test
    void acceptsTheRightProof() {
        assertThat(VERIFIER.matchesPassword("pencil")).isTrue();
        assertThat(new ScramExchange(VERIFIER, ScramExchange.MECHANISM_NAME, null, CLIENT_FIRST, SERVER_NONCE)
                        .verifyClientFinalMessage(CLIENT_FINAL))
                .contains("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    @Test
    void rejectsAWrongProof() {
        assertThat(new ScramExchange(VERIFIER, ScramExchange.MECHANISM_NAME, null, CLIENT_FIRST, SERVER_NONCE)
                        .verifyClientFinalMessage(CLIENT_FINAL.replace("p=d", "p=e")))
                .isEmpty();
    }

    @Test
    void rejectsAReplayedProof() {
        assertThatThrownBy(
                        () -> new ScramExchange(VERIFIER, ScramExchange.MECHANISM_NAME, null, CLIENT_FIRST, "another")
                                .verifyClientFinalMessage(CLIENT_FINAL))
                .hasMessageContaining("nonce");
    }

    @Test
    void rejectsADowngradeAndTheBindingOfAnotherCertificate() {
        byte[] certificateHash = {1, 2, 3};
        String boundFirst = CLIENT_FIRST.replace("n,,", "p=tls-server-end-point,,");
        assertThatThrownBy(() -> new ScramExchange(
                        VERIFIER,
                        ScramExchange.MECHANISM_NAME,
                        certificateHash,
                        CLIENT_FIRST.replace("n,,", "y,,"),
                        SERVER_NONCE))
                .hasMessageContaining("negotiation");
        assertThatThrownBy(() -> new ScramExchange(
                        VERIFIER, ScramExchange.PLUS_MECHANISM_NAME, certificateHash, CLIENT_FIRST, SERVER_NONCE))
                .hasMessageContaining("negotiation");
        assertThatThrownBy(() -> new ScramExchange(
                                VERIFIER, ScramExchange.PLUS_MECHANISM_NAME, certificateHash, boundFirst, SERVER_NONCE)
                        .verifyClientFinalMessage(CLIENT_FINAL))
                .hasMessageContaining("channel binding does not match");
    }
}
