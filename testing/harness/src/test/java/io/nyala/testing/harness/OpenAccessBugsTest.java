package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Defects of logins that are not fixed. */
class OpenAccessBugsTest {
    @Test
    @KnownBug(id = "security-8", failure = "the login beside the guesses", isIntermittent = true)
    void delayedGuessesBlockNoOtherLogin(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 1);
                ExecutorService guessers = Executors.newVirtualThreadPerTaskExecutor()) {
            WebClient web = new WebClient(cluster);
            AtomicBoolean isFinished = new AtomicBoolean();
            AtomicInteger guessCount = new AtomicInteger();
            for (int index = 0; index < 150; index++) {
                String form = "password=wrong&user=absent" + index % 60;
                Future<?> _ = guessers.submit(() -> {
                    while (!isFinished.get()) {
                        guessCount.addAndGet(web.post("login", form, "other=1").statusCode() == 503 ? 0 : 1);
                    }
                    return null;
                });
            }
            try {
                Await.waitUntil("the guesses are delayed", () -> guessCount.get() > 400);

                assertThat(web.post("login", "user=admin&password=" + cluster.getAdminPassword(), "other=1")
                                .statusCode())
                        .as("the login beside the guesses")
                        .isEqualTo(200);
            } finally {
                isFinished.set(true);
            }
        }
    }

    @Test
    @KnownBug(id = "security-9", failure = "the duration of the last guess", isIntermittent = true)
    void guessesForManyUsersFromOneHostAreDelayed(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 1)) {
            WebClient web = new WebClient(cluster);
            long startNanos = 0;
            for (int index = 0; index < 100; index++) {
                startNanos = System.nanoTime();
                web.post("login", "password=wrong&user=absent" + index, "other=1");
            }

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("the duration of the last guess")
                    .isGreaterThan(Duration.ofMillis(250));
        }
    }
}
