package io.nyala.common;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error that a client can receive: an SQLSTATE, a message, and optionally a hint and a statement position. */
public class NyalaException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final SqlState sqlState;
    private int position;
    private @Nullable String hint;

    public NyalaException(SqlState sqlState, String message) {
        this(sqlState, message, null);
    }

    public NyalaException(SqlState sqlState, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.sqlState = sqlState;
    }

    /**
     * Removes future wrappers from error, and reports anything other than a NyalaException as an internal error. A node
     * exits on a LinkageError: the JVM never repeats a failed initialization of a class, so every later use would fail too.
     */
    public static NyalaException from(Throwable error) {
        Throwable cause = error.getCause();
        return switch (error) {
            case NyalaException exception -> exception;
            case CompletionException _ when cause != null -> from(cause);
            case ExecutionException _ when cause != null -> from(cause);
            case StackOverflowError _ ->
                new NyalaException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
            case OutOfMemoryError _ ->
                new NyalaException(SqlState.OUT_OF_MEMORY, "out of memory: " + error.getMessage(), error);
            default -> {
                if (error instanceof LinkageError) {
                    FatalErrors.exitProcess("the initialization of a class", error);
                }
                yield new NyalaException(SqlState.INTERNAL_ERROR, "internal error: " + error, error);
            }
        };
    }

    /** Sets the 1-based character position in the statement text, unless one is already set. */
    public NyalaException withPosition(int characterPosition) {
        if (position == 0) {
            position = characterPosition;
        }
        return this;
    }

    public NyalaException withHint(@Nullable String hintText) {
        hint = hintText;
        return this;
    }

    /** Whether the values of some rows can explain this error, so that a computation on fewer rows may succeed. */
    public boolean isCausedByRows() {
        return getSqlState().isDataException() || hasKind(ErrorKind.ROW_FAILURE) || hasKind(ErrorKind.NO_MEMORY);
    }

    public boolean hasKind(ErrorKind kind) {
        return kind.sqlStates.contains(sqlState);
    }

    /** For reporting the error. Logic that acts on its cause calls hasKind. */
    public SqlState getSqlState() {
        return sqlState;
    }

    /** Returns 0 if the error has no position. */
    public int getPosition() {
        return position;
    }

    public @Nullable String getHint() {
        return hint;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
