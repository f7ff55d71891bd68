package io.nyala.coordinator.label;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.context.Parameters;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.SourceToken;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one executed statement that writes means for load labels. Confined to the session's thread. */
public final class WriteStatement {
    enum Kind {
        /** INSERT, COPY and IMPORT FILES, which the rows that they add identify. */
        LOAD,
        /** DELETE, UPDATE and MERGE, whose repetition finds other rows. */
        ROW_CHANGE,
        TABLE_CREATION,
        /** A drop, a rename or UNDROP, after which a name denotes another table or none. */
        NAME_CHANGE,
        OTHER
    }

    /** Empty if the session has no load label. */
    final String label;

    final Kind kind;

    /** The tables that the statement's plans read. */
    final Set<Integer> readTableIds;

    /** Without the rows that the statement has buffered. */
    final List<Change> changes = new ArrayList<>();

    /** The table of a CREATE TABLE with a column list, which a repeated load finds and does not create again. */
    final @Nullable String createdTableName;

    /** Covers the tokens, the parameters and the search path. Set by finish, except for a load that reads no table. */
    long textDigest;

    /** Like textDigest, without the search path. */
    long tokenDigest;

    /** The schemas of the permanent relations that the statement has changed. */
    final Set<String> changedSchemaNames = new LinkedHashSet<>();

    /** Also has the first schema in which it has looked for each relation that it skipped. */
    final Set<String> targetSchemaNames = new LinkedHashSet<>();

    /** Also has every schema in which it has looked for such a relation. */
    final Set<String> searchedSchemaNames = new LinkedHashSet<>();

    /** Whether the search path can resolve names other than those of the statement's targets. */
    final boolean hasSourceNames;

    /**
     * Covers the current role, the time zone and the custom settings, on which the statement's effect may depend. Its argument,
     * unless empty, replaces the id of a zone that equals UTC.
     */
    ToLongFunction<String> contextHasher = _ -> 0;

    /** Whether the statement is IMPORT NEW FILES. */
    private final boolean importsNewFiles;

    /** The table that the statement adds rows to, or whose rows it changes; otherwise 0. */
    int rowTableId;

    /** Whether the table rowTableId had rows before the statement. */
    boolean targetHadRows;

    /** Empty until TransactionLabels.hashSources needs them. */
    List<SourceQuery.Digest> sourceDigests = List.of();

    /** For a MERGE under a label of an earlier release: what it would add to an empty table. Never committed. */
    @Nullable
    Change emptyTableInsertion;

    /** The heap that the statement retains for what it has skipped, which no change of the transaction accounts for. */
    long skippedBytes;

    boolean hasTemporaryTarget;
    boolean hasPermanentTarget;
    /** Whether the statement has IF EXISTS, so that only one of two executions may find its target. */
    final boolean isConditional;

    /** Empty unless the statement is conditional and has a label. */
    final List<String> searchPath;

    private @Nullable Runnable digestComputation;

    /** Whether the statement may have a password, and stretchDigests has not run. */
    private boolean needsStretching;

    public WriteStatement(
            ParsedStatement parsed, Parameters parameters, SessionSettings settings, Set<Integer> readTableIds) {
        Statement statement = parsed.statement();
        label = settings.getValue(Setting.LOAD_LABEL);
        this.readTableIds = readTableIds;
        kind = findKind(statement);
        hasSourceNames = (kind != Kind.NAME_CHANGE && kind != Kind.OTHER) || statement instanceof Statement.CreateView;
        createdTableName = statement instanceof Statement.CreateTable create
                ? create.name().getName()
                : null;
        isConditional = (statement instanceof Statement.Drop drop && drop.ifExists())
                || (statement instanceof Statement.Alter change && change.ifExists());
        searchPath = isConditional && !label.isEmpty() ? settings.getSearchPath(settings.getRoleName()) : List.of();
        importsNewFiles = statement instanceof Statement.Alter alter
                && alter.actions().stream()
                        .allMatch(action -> action instanceof AlterAction.ImportFiles files && files.isNewOnly());
        needsStretching = statement instanceof Statement.CreateRole || statement instanceof Statement.AlterRole;
        digestComputation = () -> {
            String roleName = settings.getRoleName();
            ByteString tokens = encodeTokens(parsed, parameters);
            boolean appliesToRole = statement instanceof Statement.AlterDefaultPrivileges;
            // "$user" stays unresolved, since its schema may exist in only one of two executions.
            textDigest = hashTokens(tokens, appliesToRole ? List.of(roleName) : settings.getSearchPath("$user"));
            tokenDigest = appliesToRole ? textDigest : hashTokens(tokens, List.of());
            ZoneId zone = settings.getZone();
            Map<String, String> customValues = listCustomValues(settings);
            contextHasher = utcId -> ContentDigest.hashFields(
                    roleName,
                    !utcId.isEmpty() && zone.normalized().equals(ZoneOffset.UTC) ? utcId : zone.getId(),
                    customValues);
        };
    }

    /** Frees the statement's text. */
    void finish() {
        if (digestComputation != null && (kind != Kind.LOAD || !readTableIds.isEmpty())) {
            digestComputation.run();
        }
        digestComputation = null;
    }

    /** Returns a hash of the text of each of statements that has a label. The text of a plain load does not count. */
    static List<Long> listKeys(Stream<WriteStatement> statements) {
        return statements
                .filter(statement -> !statement.label.isEmpty())
                .map(statement -> {
                    statement.finish();
                    statement.stretchDigests();
                    return statement.textDigest;
                })
                .toList();
    }

    /** Must precede a use of the digests in a label, which must not make guessing a password cheaper than its verifier. */
    void stretchDigests() {
        if (needsStretching) {
            needsStretching = false;
            textDigest = ScramVerifier.stretchDigest(textDigest, label);
            tokenDigest = ScramVerifier.stretchDigest(tokenDigest, label);
        }
    }

    /** A statement without any target counts as permanent, since it may have skipped a permanent object. */
    boolean isTemporary() {
        return hasTemporaryTarget && !hasPermanentTarget;
    }

    /** A statement with IF EXISTS may find a temporary table in only one of two executions, so its text always counts. */
    boolean isIdentifiedByText() {
        return kind != Kind.LOAD && (!isTemporary() || isConditional || kind == Kind.ROW_CHANGE);
    }

    /** Whether the statement is an IMPORT NEW FILES that has found none. The commit may omit its label. */
    boolean isEmptyImport() {
        return importsNewFiles && changes.isEmpty();
    }

    void addTarget(boolean isTemporary) {
        hasTemporaryTarget |= isTemporary;
        hasPermanentTarget |= !isTemporary;
    }

    void addChangedSchema(Schema schema) {
        addSchemaName(changedSchemaNames, schema);
        addSearchedSchemas(List.of(schema));
    }

    /** @param schemas in the order of the search for one relation */
    void addSearchedSchemas(List<Schema> schemas) {
        schemas.stream().limit(1).forEach(schema -> addSchemaName(targetSchemaNames, schema));
        schemas.forEach(schema -> addSchemaName(searchedSchemaNames, schema));
    }

    private static void addSchemaName(Set<String> names, Schema schema) {
        if (schema.id() != Schema.TEMPORARY.id()) {
            names.add(schema.name());
        }
    }

    private static Map<String, String> listCustomValues(SessionSettings settings) {
        Map<String, String> values = new TreeMap<>(settings.getState().sessionValues());
        values.putAll(settings.getState().localValues());
        values.entrySet()
                .removeIf(entry -> !SessionSettings.isCustomName(entry.getKey())
                        || entry.getValue().isEmpty());
        return values;
    }

    private static Kind findKind(Statement statement) {
        return switch (statement) {
            case Statement.Explain explain -> findKind(explain.statement());
            case Statement.Insert _, Statement.CopyFrom _ -> Kind.LOAD;
            case Statement.ModifyRows _, Statement.RefreshMaterializedView _ -> Kind.ROW_CHANGE;
            case Statement.CreateTable _,
                    Statement.CreateTableAs _,
                    Statement.CreateMaterializedView _,
                    Statement.CreateTableLike _,
                    Statement.CreateTableFromFiles _,
                    Statement.OnCommit _ -> Kind.TABLE_CREATION;
            case Statement.Drop _, Statement.UndropTable _ -> Kind.NAME_CHANGE;
            case Statement.Alter alter
            when alter.actions().stream().allMatch(AlterAction.ImportFiles.class::isInstance) -> Kind.LOAD;
            case Statement.Alter alter
            when alter.actions().stream()
                    .anyMatch(action ->
                            action instanceof AlterAction.Rename || action instanceof AlterAction.SetSchema) ->
                Kind.NAME_CHANGE;
            case Statement.CreateIndex _,
                    Statement.Truncate _,
                    Statement.Alter _,
                    Statement.CreateView _,
                    Statement.Maintenance _,
                    Statement.Comment _,
                    Statement.Routine _,
                    Statement.External _,
                    Statement.CreatePolicy _,
                    Statement.AlterPolicy _,
                    Statement.DropPolicy _,
                    Statement.CreateSchema _,
                    Statement.CreateRollup _,
                    Statement.CreateRole _,
                    Statement.AlterRole _,
                    Statement.AlterRoleSetting _,
                    Statement.ResourceGroupStatement _,
                    Statement.GrantRoles _,
                    Statement.GrantPrivileges _,
                    Statement.AlterDefaultPrivileges _,
                    Statement.CallProcedure _,
                    Statement.Execute _,
                    Statement.Select _,
                    Statement.CopyTo _,
                    Statement.LockTables _,
                    Statement.SetVariable _,
                    Statement.ResetVariable _,
                    Statement.ShowVariable _,
                    Statement.ShowTables _,
                    Statement.ShowSchemas _,
                    Statement.ShowFunctions _,
                    Statement.ShowPartitions _,
                    Statement.ShowCreate _,
                    Statement.Describe _,
                    Statement.Begin _,
                    Statement.Commit _,
                    Statement.Rollback _,
                    Statement.SetTransaction _,
                    Statement.Savepoint _,
                    Statement.ReleaseSavepoint _,
                    Statement.RollbackToSavepoint _,
                    Statement.DeclareCursor _,
                    Statement.Fetch _,
                    Statement.CloseCursor _,
                    Statement.Prepare _,
                    Statement.Deallocate _,
                    Statement.Discard _,
                    Statement.Unlisten _ -> Kind.OTHER;
        };
    }

    /** Ignores comments, white space and the case of unquoted words. */
    private static ByteString encodeTokens(ParsedStatement parsed, Parameters parameters) {
        String text = parsed.text();
        BinaryWriter writer = new BinaryWriter();
        for (SourceToken token : SourceToken.listTokens(text)) {
            writer.writeFields(
                    token.syntax().isEmpty() ? text.substring(token.startIndex(), token.endIndex()) : token.syntax());
        }
        if (parameters instanceof Parameters.Bound bound) {
            bound.values().forEach(literal -> writer.writeValue(literal.value()));
        }
        return writer.toBytes();
    }

    /** @param scope the names of the schemas or the role to which the statement applies if it names none */
    private static long hashTokens(ByteString tokens, List<String> scope) {
        return ContentDigest.hashBytes(
                new BinaryWriter().writeFields(scope).toBytes().concat(tokens));
    }
}
