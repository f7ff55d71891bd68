package io.nyala.catalog.raft;

import java.io.IOException;

/** The files of a replica were read without an error, and lack committed entries. Reading them again cannot help. */
final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1L;

    CorruptLogException(String message) {
        super(message);
    }
}
