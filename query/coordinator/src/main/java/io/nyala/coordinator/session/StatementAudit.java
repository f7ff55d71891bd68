package io.nyala.coordinator.session;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.coordinator.security.AuditLog;
import io.nyala.coordinator.transaction.PendingChanges;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.SourceToken;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.proto.AuditRecord;
import io.nyala.runtime.setting.Setting;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces the records of system.audit_log for one execution of a statement. Confined to the session's thread. */
final class StatementAudit {
    private static final int MAX_OBJECT_COUNT = 100;

    private final StatementContext context;
    private final Session session;
    private String commandName = "";
    private AuditRecord.@Nullable Builder changeRecord;

    StatementAudit(StatementContext context, Session session) {
        this.context = context;
        this.session = session;
    }

    void setCommandName(String name) {
        commandName = name;
    }

    /**
     * Records the changes of the transaction from firstIndex on, which statement has made, unless they only write rows.
     *
     * @param before the transaction's snapshot without those changes
     */
    void recordChanges(ParsedStatement statement, int firstIndex, MetadataSnapshot before, MetadataSnapshot after) {
        if (writesRows(statement.statement())) {
            return;
        }
        PendingChanges pending = session.getTransaction().getPendingChanges();
        for (int index = firstIndex; index < pending.getChanges().size(); index++) {
            Change change = pending.getChanges().get(index);
            // Any statement may write the rows that an earlier INSERT has buffered.
            if (!pending.isPermanentChange(index)
                    || (change instanceof Change.AddFiles && !importsFiles(statement.statement()))) {
                continue;
            }
            recordChange(change, index, () -> removeSecrets(statement), before, after);
        }
    }

    /** Records those of a worker's own changes that define users' tables, as the refresh of an external schema does. */
    void recordMaintenance(
            List<? extends Change> changes, MetadataSnapshot before, MetadataSnapshot after, int firstIndex) {
        for (Change change : changes) {
            if (definesTable(change)
                    && after.findRelation(ChangeTargets.getObjectId(change)).stream()
                            .noneMatch(relation -> relation.getSchemaId() == Schema.LOGS.id())) {
                commandName = "maintenance";
                recordChange(change, firstIndex, () -> "", before, after);
            }
        }
    }

    /** Records error if it is a denial, unless an inner statement has done so, as the query of DECLARE does. */
    void recordError(NyalaException error) {
        if (error.hasKind(ErrorKind.DENIAL) && session.replaceLastDenial(error)) {
            session.getServices()
                    .auditLog()
                    .recordEvent(
                            AuditLog.Event.DENIAL,
                            createRecord(context.getText()).setDetail(QueryHistory.truncateText(error.getMessage())));
        }
    }

    private void recordChange(
            Change change, int index, Supplier<String> textSupplier, MetadataSnapshot before, MetadataSnapshot after) {
        if (changeRecord == null) {
            changeRecord = createRecord(textSupplier.get()).setDetail(commandName);
            session.getTransaction().getPendingChanges().addAuditRecord(index, changeRecord);
        }
        AuditRecord.Builder record = changeRecord;
        if (change instanceof Change.SetWorkerLifecycle set) {
            // The text may have parameters in place of both.
            record.addObjectNames(set.workerName())
                    .setDetail(commandName + " (" + set.lifecycle().name().toLowerCase(Locale.ROOT) + ")");
        }
        Stream.of(before, after)
                .flatMap(snapshot ->
                        streamObjectIds(change, snapshot).flatMap(objectId -> findName(snapshot, objectId).stream()))
                .filter(name -> record.getObjectNamesCount() < MAX_OBJECT_COUNT
                        && !record.getObjectNamesList().contains(name))
                .forEach(record::addObjectNames);
    }

    /** Returns the target of change, the table of a policy, index or rollup, and both roles of a membership. */
    private static Stream<Integer> streamObjectIds(Change change, MetadataSnapshot snapshot) {
        int objectId = ChangeTargets.getObjectId(change);
        return change instanceof Change.SetMembership membership
                ? Stream.of(objectId, membership.groupId())
                : Stream.concat(
                        Stream.of(objectId),
                        snapshot.getObjects().findObject(objectId).stream()
                                .map(CatalogObject::parentId)
                                .filter(parentId ->
                                        snapshot.findRelation(parentId).isPresent()));
    }

    private static boolean definesTable(Change change) {
        return switch (change) {
            case Change.CreateTable _,
                    Change.DropRelation _,
                    Change.AddColumn _,
                    Change.DropColumn _,
                    Change.RenameColumn _,
                    Change.AlterColumnType _ -> true;
            case Change.CreateSchema _,
                    Change.RenameSchema _,
                    Change.DropSchema _,
                    Change.CreateView _,
                    Change.UndropTable _,
                    Change.RenameRelation _,
                    Change.SetPrimaryKey _,
                    Change.SetExtension _,
                    Change.CreateObject _,
                    Change.ReplaceObject _,
                    Change.DropObject _,
                    Change.DropNotNull _,
                    Change.AccessChange _,
                    Change.FileChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> false;
        };
    }

    private AuditRecord.Builder createRecord(String text) {
        return AuditRecord.newBuilder()
                .setUserName(session.getSettings().getValue(Setting.SESSION_AUTHORIZATION))
                .setRoleName(session.getSettings().getRoleName())
                .setClientAddress(session.getChannel().getClientAddress())
                .setQueryId(context.isTracked() ? context.getTrackedQuery().getQueryId() : "")
                .setText(QueryHistory.truncateText(text));
    }

    private static boolean importsFiles(Statement statement) {
        return statement instanceof Statement.Alter alter
                && alter.actions().stream().anyMatch(AlterAction.ImportFiles.class::isInstance);
    }

    private static boolean writesRows(Statement statement) {
        return switch (statement) {
            case Statement.Explain explain -> writesRows(explain.statement());
            case Statement.Insert _, Statement.ModifyRows _, Statement.CopyFrom _ -> true;
            default -> false;
        };
    }

    static boolean canHavePassword(ParsedStatement statement) {
        return statement.statement() instanceof Statement.CreateRole
                || statement.statement() instanceof Statement.AlterRole;
    }

    /** Returns the text without passwords, and without comments, which could push its meaning beyond the length limit. */
    static String removeSecrets(ParsedStatement statement) {
        boolean canHavePassword = canHavePassword(statement);
        StringBuilder result = new StringBuilder();
        SourceToken previous = null;
        for (SourceToken token : SourceToken.listTokens(statement.text())) {
            if (previous != null && previous.endIndex() < token.startIndex()) {
                result.append(' ');
            }
            if (canHavePassword
                    && previous != null
                    && previous.syntax().equals("password")
                    && token.syntax().isEmpty()) {
                result.append("<redacted>");
            } else {
                result.append(statement.text(), token.startIndex(), token.endIndex());
            }
            previous = token;
        }
        return result.toString();
    }

    private static Optional<String> findName(MetadataSnapshot snapshot, int objectId) {
        return snapshot.findRelation(objectId)
                .map(relation -> snapshot.getSchemaName(relation) + "." + relation.getName())
                .or(() -> snapshot.findSchema(objectId).map(Schema::name))
                .or(() -> snapshot.findRole(objectId).map(Role::name))
                .or(() -> snapshot.getObjects()
                        .findObject(objectId)
                        .map(object -> findName(snapshot, object.parentId())
                                        .map(parentName -> parentName + ".")
                                        .orElse("")
                                + object.name()));
    }
}
