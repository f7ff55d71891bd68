package io.nyala.metadata.manifest;

import io.nyala.metadata.blob.Blob;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a manifest's blob at the first access to one of its files, so a manifest that its header excludes is not read. Thread-safe. */
final class ManifestContent {
    /** The final field publishes the buffer safely, without a volatile read per value. */
    private record Loaded(ByteBuffer buffer) {}

    private final Blob blob;
    private @Nullable Loaded loaded;

    ManifestContent(Blob blob) {
        this.blob = blob;
    }

    ByteBuffer getBuffer() {
        Loaded current = loaded;
        if (current == null) {
            current = new Loaded(blob.getContent());
            loaded = current;
        }
        return current.buffer;
    }
}
