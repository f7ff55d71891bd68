package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginGuessTest {
    @Test
    void delayedGuessesBlockNoLoginOfAnotherHost(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 1);
                ExecutorService guessers = Executors.newVirtualThreadPerTaskExecutor()) {
            WebClient web = new WebClient(cluster);
            AtomicBoolean isFinished = new AtomicBoolean();
            AtomicInteger refusalCount = new AtomicInteger();
            for (int index = 0; index < 150; index++) {
                String form = "password=wrong&user=absent" + index % 60;
                Future<?> _ = guessers.submit(() -> {
                    while (!isFinished.get()) {
                        refusalCount.addAndGet(
                                web.post("login", form, "other=1").statusCode() == 503 ? 1 : 0);
                    }
                    return null;
                });
            }
            try {
                Await.waitUntil("the guesses are refused", () -> refusalCount.get() > 400);

                assertThat(new WebClient(cluster, InetAddress.ofLiteral("127.0.0.2"))
                                .post("login", "user=admin&password=" + cluster.getAdminPassword(), "other=1")
                                .statusCode())
                        .as("the login beside the guesses")
                        .isEqualTo(200);
            } finally {
                isFinished.set(true);
            }
        }
    }
}
