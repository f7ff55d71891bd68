package io.nyala.testing.harness;

import io.nyala.cli.NyalaCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/**
 * One execution of the nyala command in this JVM.
 *
 * @param errorText the error and hint with which it failed, or an empty string
 */
public record CommandRun(int exitStatus, String errorText) {
    public static CommandRun executeCommand(Object... arguments) {
        StringWriter errors = new StringWriter();
        int exitStatus = NyalaCommand.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
        return new CommandRun(exitStatus, errors.toString());
    }

    public void checkSuccess() {
        if (exitStatus != 0) {
            throw new AssertionError("the command exited with status " + exitStatus + ": " + errorText);
        }
    }
}
