package io.nyala.common;

import java.util.Set;

/**
 * A cause of errors on which internal logic acts, with the SQLSTATEs that have it. Kinds may overlap. They are derived from the
 * SQLSTATE, because an error from another node has only that. See journal/error-kinds.md.
 */
public enum ErrorKind {
    /** The peer did not answer. */
    UNREACHABLE_PEER(SqlState.CONNECTION_FAILURE),
    /** The node is starting, or lacks a service that the request needs. The request had no effect. */
    NOT_SERVING(SqlState.CANNOT_CONNECT_NOW),
    /** The node does not serve or is stopping, so another request would fail too. */
    OUTAGE(SqlState.CANNOT_CONNECT_NOW, SqlState.ADMIN_SHUTDOWN),
    /** UNREACHABLE_PEER or OUTAGE. */
    STOPPED_NODE(SqlState.CONNECTION_FAILURE, SqlState.CANNOT_CONNECT_NOW, SqlState.ADMIN_SHUTDOWN),
    NO_DISK_SPACE(SqlState.DISK_FULL),
    DISK_FAILURE(SqlState.DISK_FULL, SqlState.IO_ERROR),
    CORRUPTION(SqlState.DATA_CORRUPTED),
    /** In a repair, every source has answered, and none has an intact replica of a file. */
    LOST_FILE(SqlState.UNDEFINED_FILE),
    /** In a repair, the target works, and the sources could not supply a file: it is lost, or one did not answer. */
    UNAVAILABLE_FILE(SqlState.UNDEFINED_FILE, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE),
    NO_MEMORY(SqlState.OUT_OF_MEMORY),
    STACK_OVERFLOW(SqlState.STATEMENT_TOO_COMPLEX),
    /** The same input always exceeds the limit. */
    SIZE_LIMIT(SqlState.PROGRAM_LIMIT_EXCEEDED),
    /** A concurrent commit has invalidated this one, which had no effect. */
    CONFLICT(SqlState.SERIALIZATION_FAILURE),
    MISSING_TABLE(SqlState.UNDEFINED_TABLE),
    NO_MATCHING_FUNCTION(SqlState.UNDEFINED_FUNCTION),
    /** At a commit, an object that it changes was dropped or created concurrently. */
    OBJECT_EXISTENCE(
            SqlState.UNDEFINED_TABLE,
            SqlState.INVALID_SCHEMA_NAME,
            SqlState.DUPLICATE_TABLE,
            SqlState.DUPLICATE_SCHEMA,
            SqlState.DUPLICATE_COLUMN),
    DUPLICATE_NAME(SqlState.DUPLICATE_OBJECT),
    WRONG_CREDENTIALS(SqlState.INVALID_PASSWORD),
    DENIAL(SqlState.INSUFFICIENT_PRIVILEGE),
    /** What a row's values can cause besides a data exception: a second row of a subquery, a long text, an unsupported unit. */
    ROW_FAILURE(SqlState.CARDINALITY_VIOLATION, SqlState.PROGRAM_LIMIT_EXCEEDED, SqlState.FEATURE_NOT_SUPPORTED),
    /** The commit may still take effect. */
    UNKNOWN_OUTCOME(SqlState.STATEMENT_COMPLETION_UNKNOWN),
    CANCELLATION(SqlState.QUERY_CANCELED),
    /** A defect of this program, whose stack trace belongs in the log. */
    BUG(SqlState.INTERNAL_ERROR);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    final Set<SqlState> sqlStates;

    ErrorKind(SqlState... sqlStates) {
        this.sqlStates = Set.of(sqlStates);
    }
}
