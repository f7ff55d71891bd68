package io.nyala.cli.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.daemon.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsWarmUpTest {
    @Test
    void passesTheFirstRoundWithACertificateThatOmitsLoopback(@TempDir Path root)
            throws IOException, InterruptedException {
        SSLContext tlsContext = new CertificateAuthority(root.resolve("tls"))
                .issueCertificate("worker", List.of("worker.example"), Duration.ofDays(1))
                .createJdkServerContext();
        AtomicBoolean hasReachedSecondRound = new AtomicBoolean();
        WarmUp.Activity activity = new WarmUp.Activity() {
            @Override
            public boolean isConnecting() {
                return false;
            }

            @Override
            public boolean isBusy() {
                return false;
            }

            @Override
            public boolean hasSteadyWork() {
                hasReachedSecondRound.set(true);
                return true;
            }
        };

        WarmUp.startRounds(root.resolve("warm-up"), 2, Duration.ofMinutes(5), tlsContext, activity)
                .close();

        assertThat(hasReachedSecondRound).isTrue();
    }
}
