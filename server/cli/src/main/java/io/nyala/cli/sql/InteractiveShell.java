package io.nyala.cli.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;
import org.postgresql.core.TransactionState;

/** The read-execute-print loop of nyala sql. */
final class InteractiveShell {
    private static final String HELP_TEXT = """
            End a statement with a semicolon. Tab completes names, and Ctrl-C cancels.
              \\d                        list tables and views
              \\d NAME                   describe a table or view
              \\format aligned|csv|json  choose the output format
              \\q                        quit""";

    private final Connection connection;
    private final Terminal terminal;
    private final StatementRunner runner;

    InteractiveShell(Connection connection, Terminal terminal, OutputFormat format) throws SQLException {
        this.connection = connection;
        this.terminal = terminal;
        runner = new StatementRunner(connection, terminal.writer(), terminal.output(), terminal.writer(), format);
    }

    /** Returns the exit status, which is 1 if the connection was lost. */
    int runLoop() throws IOException, SQLException {
        LineReader reader = createReader();
        // While a line is being read, the reader installs its own handler.
        terminal.handle(Terminal.Signal.INT, _ -> runner.cancelStatement());
        terminal.writer().println("Connected. Type \\? for help.");
        while (!connection.isClosed()) {
            try {
                String input = reader.readLine(getPrompt()).strip();
                if (input.matches("\\\\q|(?i)(quit|exit);?")) {
                    return 0;
                }
                handleInput(input);
            } catch (UserInterruptException e) {
                terminal.flush(); // Ctrl-C at the prompt only discards the input.
            } catch (EndOfFileException e) {
                return 0;
            }
        }
        return 1;
    }

    private void handleInput(String input) {
        if (!input.startsWith("\\")) {
            runTimed(input);
            return;
        }
        String[] words = input.split("\\s+", 2);

        if (words[0].equals("\\d") || words[0].equals("\\dt")) {
            runner.runScript(words.length == 1 ? "SHOW TABLES" : "DESCRIBE " + words[1]);
        } else if (words[0].equals("\\format") && words.length > 1) {
            OutputFormat.findByName(words[1])
                    .ifPresentOrElse(
                            runner::setFormat,
                            () -> terminal.writer().println("error: the format must be aligned, csv or json"));
        } else {
            terminal.writer().println(HELP_TEXT);
        }
    }

    private void runTimed(String input) {
        for (String sql : SqlScript.splitText(input).statements()) {
            ProgressLine progress = ProgressLine.start(terminal.writer());
            runner.setCompletionListener(progress::stop);
            boolean isSuccessful = runner.runStatement(sql);
            progress.stop();
            if (!isSuccessful) {
                return;
            }
            terminal.writer().printf(Locale.ROOT, "Time: %.1f ms%n", progress.getElapsedSeconds() * 1000);
        }
    }

    private String getPrompt() {
        return switch (runner.getTransactionState()) {
            case IDLE -> "nyala> ";
            case OPEN -> "nyala*> ";
            case FAILED -> "nyala!> ";
        };
    }

    private LineReader createReader() throws IOException {
        Path historyFile = Path.of(Objects.requireNonNullElse(
                System.getenv("NYALA_HISTORY"), System.getProperty("user.home") + "/.nyala_history"));
        if (Files.notExists(historyFile)) {
            Files.createFile(
                    historyFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        return LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(new StatementParser())
                .completer(new SqlCompleter(connection, () -> runner.getTransactionState() == TransactionState.IDLE))
                .history(new PasswordFreeHistory())
                .variable(LineReader.HISTORY_FILE, historyFile)
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .option(LineReader.Option.COMPLETE_MATCHER_TYPO, false)
                .build();
    }

    /** Asks for more lines until the input ends with a semicolon, and splits words at SQL punctuation. */
    private static final class StatementParser extends DefaultParser {
        StatementParser() {
            setEscapeChars(new char[0]);
            setQuoteChars(new char[0]);
        }

        @Override
        public ParsedLine parse(String line, int cursor, ParseContext context) {
            boolean isShellCommand = line.strip().matches("(?s)\\\\.*|(?i)quit|exit");
            if (context == ParseContext.ACCEPT_LINE
                    && !isShellCommand
                    && !SqlScript.splitText(line).remainder().isEmpty()) {
                throw new EOFError(-1, -1, "missing semicolon");
            }
            return super.parse(line, cursor, context);
        }

        @Override
        public boolean isDelimiterChar(CharSequence buffer, int offset) {
            return super.isDelimiterChar(buffer, offset) || "(),;=<>+*/".indexOf(buffer.charAt(offset)) >= 0;
        }
    }

    private static final class PasswordFreeHistory extends DefaultHistory {
        @Override
        public void add(Instant time, String line) {
            if (!line.toLowerCase(Locale.ROOT).contains("password")) {
                super.add(time, line);
            }
        }
    }
}
