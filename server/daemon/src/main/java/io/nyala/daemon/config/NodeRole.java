package io.nyala.daemon.config;

import java.util.Locale;

/** The kinds of process in a cluster. */
public enum NodeRole {
    WORKER,
    HEALTH,
    CATALOG;

    /** Returns the name that commands and JSON output use. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static NodeRole fromLabel(String label) {
        return valueOf(label.toUpperCase(Locale.ROOT));
    }
}
