package io.nyala.cli.load;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Set;

/** Prints each distinct warning of a load once. */
final class Warnings {
    private final PrintWriter output;

    @GuardedBy("this")
    private final Set<String> printedTexts = new HashSet<>();

    Warnings(PrintWriter output) {
        this.output = output;
    }

    synchronized void printWarning(String text) {
        if (printedTexts.add(text)) {
            output.println("warning: " + text);
        }
    }
}
