package io.nyala.daemon.warmup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a thread that requests a compilation by C1 wait for it. C1 searches its whole queue for each method, which takes most
 * of its time once a cold worker has queued thousands. Waiting callers keep the queue short. See journal/cold-start.md.
 */
public final class BlockingCompilation {
    private static final Logger LOG = LoggerFactory.getLogger(BlockingCompilation.class);
    private static final String DIRECTIVE = "[{match: \"*.*\", c1: {BackgroundCompilation: false}}]";

    private BlockingCompilation() {}

    public static void enableBlocking() {
        try {
            Path file = Files.createTempFile("nyala-directive", ".json");
            try {
                runCommand("compilerDirectivesAdd", "\"" + Files.writeString(file, DIRECTIVE) + "\"");
            } finally {
                Files.delete(file);
            }
        } catch (IOException | JMException e) {
            LOG.warn("Cannot add the compiler directive, so the first queries will be slower", e);
        }
    }

    public static void disableBlocking() throws JMException {
        runCommand("compilerDirectivesClear");
    }

    static String runCommand(String name, String... arguments) throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        name,
                        arguments.length == 0 ? null : new Object[] {arguments},
                        arguments.length == 0 ? null : new String[] {String[].class.getName()});
    }
}
