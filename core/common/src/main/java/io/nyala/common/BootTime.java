package io.nyala.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Separates files that were written on the running machine from those that it may have booted with, as part of an image. */
public final class BootTime {
    private BootTime() {}

    public static boolean isModifiedSinceBoot(Path file) throws IOException {
        String uptimeSeconds = Files.readString(Path.of("/proc/uptime")).split("\\.", 2)[0];
        Instant bootTime = Instant.now().minusSeconds(Long.parseLong(uptimeSeconds) + 1);
        return Files.getLastModifiedTime(file).toInstant().isAfter(bootTime);
    }
}
