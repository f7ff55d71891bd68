package io.nyala.coordinator.client;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.format.ValueFormat;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;

/**
 * The state of one client: settings, transaction, prepared statements and portals. Only the two cancel methods and
 * getStatementTimeoutMillis are thread-safe. After any method of a session or of its portals throws, the caller must call failTransaction.
 */
public interface ClientSession extends AutoCloseable {
    enum TransactionStatus {
        IDLE,
        IN_TRANSACTION,
        FAILED
    }

    /** Parses all statements of sql, and returns one portal for each. Their errors surface when they are used. */
    List<Portal> openScript(String sql);

    /**
     * Creates a prepared statement. The empty name replaces the unnamed statement.
     *
     * @param declaredTypes the leading parameters' types; UNKNOWN asks for inference
     */
    void prepareStatement(String statementName, String sql, List<DataType> declaredTypes);

    List<DataType> getParameterTypes(String statementName);

    StatementDescription describeStatement(String statementName);

    void closeStatement(String statementName);

    /** Creates a portal. Each of values is a boxed value of the type that getParameterTypes returned, or null. */
    void bindPortal(String portalName, String statementName, List<Object> values, ResultFormats formats);

    Portal getPortal(String portalName);

    void closePortal(String portalName);

    /** Commits the statements since the last call, unless they belong to a transaction block. */
    void commitImplicitTransaction();

    /** Records that the client has asked for the results so far, although its implicit transaction has not committed. Throws if its rows have a duplicate key. */
    void recordFlush();

    /** Rolls back an implicit transaction, or marks a transaction block as failed. */
    void failTransaction();

    /** Returns the error to report: one with an unknown outcome if error may have interrupted a commit, and else error. */
    NyalaException qualifyError(NyalaException error);

    /** Returns how long the client may send nothing before its session ends, or 0 for no limit. */
    long getIdleTimeoutMillis();

    TransactionStatus getTransactionStatus();

    /** Returns the settings that clients track and that changed since the last call; all of them on the first call. */
    Map<String, String> drainChangedSettings();

    ValueFormat getValueFormat();

    /** Cancels the running statement, if there is one. */
    void cancelStatement();

    /** Returns 0 if there is no timeout. Thread-safe. */
    long getStatementTimeoutMillis();

    /** Cancels the running statement and every later one with reason. */
    void cancelSession(NyalaException reason);

    @Override
    void close();
}
