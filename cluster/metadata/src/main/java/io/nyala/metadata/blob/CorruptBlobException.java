package io.nyala.metadata.blob;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.nio.file.Path;

/** This node's copy of a blob is corrupt. Other nodes do not get this error, so it must never decide a commit. */
public final class CorruptBlobException extends NyalaException {
    private static final long serialVersionUID = 1L;

    CorruptBlobException(Path file, long offset) {
        super(
                SqlState.DATA_CORRUPTED,
                "the metadata file %s is corrupt at offset %d; the node copies its content from another node"
                        .formatted(file, offset));
    }
}
