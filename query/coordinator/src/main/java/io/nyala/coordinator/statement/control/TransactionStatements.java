package io.nyala.coordinator.statement.control;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.Setting;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** BEGIN, COMMIT, ROLLBACK, SET TRANSACTION and the savepoint statements. */
public final class TransactionStatements {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionStatements.class);

    private TransactionStatements() {}

    public static CommandResult beginBlock(Statement.Begin begin, StatementContext context) {
        if (context.getTransaction().isBlock()) {
            context.getSession()
                    .sendNotice(Notice.ofWarning(
                            SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress"));
        }
        setModes(context, begin.modes(), false);
        if (!context.getTransaction().isBlock() && context.getTransaction().hasChanges()) {
            // The statements of a block check only their own rows, against the keys that have been checked before.
            context.getSession().checkDeferredKeys();
        }
        context.getTransaction().beginBlock();
        return CommandResult.ofTag(begin.isStart() ? "START TRANSACTION" : "BEGIN");
    }

    public static CommandResult finishBlock(boolean isCommit, boolean isChained, StatementContext context) {
        Session session = context.getSession();
        if (isChained) {
            getBlock(context, "AND CHAIN");
        } else if (!context.getTransaction().isBlock()) {
            session.sendNotice(
                    Notice.ofWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
        }
        Statement.TransactionModes modes = new Statement.TransactionModes(
                session.getSettings().getValue(Setting.TRANSACTION_ISOLATION),
                session.getSettings().isEnabled(Setting.TRANSACTION_READ_ONLY));
        boolean isCommitted = isCommit && !context.getTransaction().isFailed();
        if (isCommitted) {
            session.commitTransaction(context);
        } else {
            session.rollbackTransaction();
        }
        if (isChained) {
            beginBlock(new Statement.Begin(modes, false), context);
        }
        return CommandResult.ofTag(isCommitted ? "COMMIT" : "ROLLBACK");
    }

    public static CommandResult setTransaction(Statement.SetTransaction set, StatementContext context) {
        setModes(context, set.modes(), set.isSessionDefault());
        return CommandResult.ofTag("SET");
    }

    public static CommandResult addSavepoint(String name, StatementContext context) {
        getBlock(context, "SAVEPOINT");
        context.getSession().checkSavepointQuota();
        try {
            context.flushRows();
        } catch (NyalaException e) {
            // After a failed SAVEPOINT a client would roll back to an earlier one, and lose rows whose INSERT
            // succeeded.
            LOG.debug("The rows stay buffered until the next statement that writes them, or the commit", e);
        }
        context.getSession().addSavepoint(name);
        return CommandResult.ofTag("SAVEPOINT");
    }

    public static CommandResult releaseSavepoint(String name, StatementContext context) {
        getBlock(context, "RELEASE SAVEPOINT").releaseSavepoint(name);
        return CommandResult.ofTag("RELEASE");
    }

    public static CommandResult rollbackToSavepoint(String name, StatementContext context) {
        getBlock(context, "ROLLBACK TO SAVEPOINT");
        context.getSession().rollbackToSavepoint(name);
        return CommandResult.ofTag("ROLLBACK");
    }

    /** Like getBlock, and also accepts the implicit block of a query message of several statements. */
    public static void checkBlockOrScript(StatementContext context, String construct) {
        if (!context.getSession().getPortals().hasSeveralScriptStatements()) {
            getBlock(context, construct);
        }
    }

    /** @param construct the subject of the error message outside a transaction block */
    private static Transaction getBlock(StatementContext context, String construct) {
        if (!context.getTransaction().isBlock()) {
            throw new NyalaException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, construct + " can only be used in transaction blocks");
        }
        return context.getTransaction();
    }

    private static void setModes(StatementContext context, Statement.TransactionModes modes, boolean isSessionDefault) {
        if (modes.isolationLevel() != null) {
            Setting setting = isSessionDefault ? Setting.DEFAULT_TRANSACTION_ISOLATION : Setting.TRANSACTION_ISOLATION;
            SettingStatements.changeSetting(context, setting, modes.isolationLevel(), false);
        }
        if (modes.isReadOnly() != null) {
            Setting setting = isSessionDefault ? Setting.DEFAULT_TRANSACTION_READ_ONLY : Setting.TRANSACTION_READ_ONLY;
            SettingStatements.changeSetting(context, setting, modes.isReadOnly().toString(), false);
        }
    }
}
