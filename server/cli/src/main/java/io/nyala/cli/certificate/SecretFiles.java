package io.nyala.cli.certificate;

import io.nyala.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Creates files that only their owner can read. */
public final class SecretFiles {
    private static final int SECRET_BYTES = 24;

    private SecretFiles() {}

    /** Fails if file exists. */
    public static void writeRandomSecret(Path file) throws IOException {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        writePrivateFile(file, HexFormat.of().formatHex(bytes) + "\n");
    }

    /** Fails if file exists. */
    public static void writePrivateFile(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        DurableFiles.syncPath(Files.writeString(file, content));
    }
}
