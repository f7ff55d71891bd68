package io.nyala.testing.lake;

import io.nyala.common.PortReservation;
import io.nyala.external.store.S3Clients;
import io.nyala.testing.harness.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** A MinIO process on loopback, with the bucket "lake". */
final class S3Server implements AutoCloseable {
    static final String SECRET = "lake-test-secret";
    private static final String KEY_ID = "lake-test-key";

    private final PortReservation ports = PortReservation.reservePorts(1);
    private final Process process;
    private final S3Client client;

    S3Server(Path executable, Path directory) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        executable.toString(),
                        "server",
                        "--quiet",
                        "--address",
                        "127.0.0.1:" + getPort(),
                        "--certs-dir",
                        directory.resolve("certs").toString(),
                        Files.createDirectories(directory.resolve("data")).toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        KEY_ID,
                        "MINIO_ROOT_PASSWORD",
                        SECRET,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off",
                        "MINIO_BROWSER",
                        "off",
                        "GOMAXPROCS",
                        "4"));
        process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        client = S3Clients.createClient(getSettings(getPort()));
        Await.waitUntil("MinIO to serve", () -> {
            try {
                client.createBucket(request -> request.bucket("lake"));
                return true;
            } catch (SdkException e) {
                return String.valueOf(e.getMessage()).contains("already own");
            }
        });
    }

    /** Searches where bin/test installs it, and PATH. */
    static Optional<Path> findExecutable() {
        return Arrays.stream((System.getProperty("nyala.home") + "/.build/minio/bin" + File.pathSeparator
                                + System.getenv("PATH"))
                        .split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, "minio"))
                .filter(Files::isExecutable)
                .findFirst();
    }

    static Map<String, String> getSettings(int port) {
        return Map.of(
                "endpoint",
                "http://127.0.0.1:" + port,
                "region",
                "us-east-1",
                "access-key-id",
                KEY_ID,
                "secret-access-key",
                SECRET);
    }

    int getPort() {
        return ports.getBasePort();
    }

    void putObject(String key, Path file) {
        client.putObject(request -> request.bucket("lake").key(key), file);
    }

    void deleteObject(String key) {
        client.deleteObject(request -> request.bucket("lake").key(key));
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        ports.close();
    }
}
