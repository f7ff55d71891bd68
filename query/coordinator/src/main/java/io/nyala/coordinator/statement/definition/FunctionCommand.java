package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.SqlFunction;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogRoutine;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.FunctionKind;
import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.dependency.Dependents;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement.Routine;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** CREATE [OR REPLACE] FUNCTION, ALTER FUNCTION and DROP FUNCTION. */
public record FunctionCommand(Routine statement) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        String tag = switch (statement) {
            case Routine.CreateFunction _ -> "CREATE FUNCTION";
            case Routine.SetFunctionOwner _ -> "ALTER FUNCTION";
            case Routine.DropFunction _ -> "DROP FUNCTION";
        };
        context.checkWritable(tag);
        switch (statement) {
            case Routine.CreateFunction create -> createFunction(context, create);
            case Routine.SetFunctionOwner alter -> setOwner(context, alter);
            case Routine.DropFunction drop ->
                findOwnFunction(context, drop.name(), drop.parameters(), drop.ifExists())
                        .ifPresent(function -> dropFunction(context, function));
        }
        return CommandResult.ofTag(tag);
    }

    private static void createFunction(StatementContext context, Routine.CreateFunction create) {
        CatalogView catalog = context.getScope().catalog();
        String name = create.name().getName();
        if (catalog.isTemporaryTarget(create.name()) || name.contains(".") || name.equals("$")) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a function cannot be temporary, have a dot in its name, or be named \"$\"");
        }
        List<String> parameterNames =
                create.parameters().stream().map(Routine.Parameter::name).toList();
        String repeatedName = Names.findRepeatedName(parameterNames.stream()
                .filter(parameterName -> !parameterName.isEmpty())
                .toList());
        if (repeatedName != null) {
            throw new NyalaException(
                    SqlState.DUPLICATE_COLUMN, "parameter name \"" + repeatedName + "\" used more than once");
        }
        Schema schema = catalog.getCreationSchema(create.name());
        if (CatalogRoutine.opensBlockInPsql(schema.name(), name)) {
            throw new NyalaException(
                    SqlState.RESERVED_NAME,
                    "neither a function nor its schema can be named \"begin\", since psql could not restore its dump");
        }
        SqlFunction function = context.getScope()
                .analyzer()
                .analyzeFunction(new SqlFunction(
                        name,
                        parameterNames,
                        resolveTypes(create.parameters()),
                        resolveType(create.returnType()),
                        create.isStrict(),
                        create.bodyText(),
                        Map.of(),
                        create.isQuoted() ? SqlFunction.BodyForm.QUOTED : SqlFunction.BodyForm.RETURN,
                        Map.of()));
        String signature = SqlFunction.formatSignature(name, function.parameterTypes());
        if (isBuiltIn(function)) {
            context.getSession()
                    .sendNotice(Notice.ofWarning(
                            SqlState.WARNING,
                            "a built-in function takes precedence over " + signature
                                    + ", unless a call names its schema"));
        }
        CatalogObject existing = catalog.getSnapshot()
                .getObjects()
                .findObject(ObjectKind.FUNCTION, schema.id(), signature)
                .orElse(null);
        if (existing != null && !create.isReplace()) {
            throw new NyalaException(SqlState.DUPLICATE_FUNCTION, existing.formatName() + " already exists");
        } else if (existing == null) {
            context.addChange(new Change.CreateObject(new CatalogObject(
                    context.allocateObjectId(),
                    ObjectKind.FUNCTION,
                    schema.id(),
                    signature,
                    catalog.getRole().id(),
                    List.of(),
                    function.encodeFunction(catalog.getSnapshot()))));
            return;
        }
        checkOwner(catalog, existing);
        if (!SqlFunction.decodeFunction(existing).returnType().equals(function.returnType())) {
            throw new NyalaException(SqlState.DATATYPE_MISMATCH, "cannot change return type of existing function")
                    .withHint("Use DROP FUNCTION first.");
        }
        context.addChange(new Change.ReplaceObject(new CatalogObject(
                existing.id(),
                ObjectKind.FUNCTION,
                schema.id(),
                signature,
                existing.ownerId(),
                List.of(),
                function.encodeFunction(catalog.getSnapshot()))));
    }

    private static Optional<CatalogObject> findOwnFunction(
            StatementContext context,
            QualifiedName fullName,
            @Nullable List<Routine.Parameter> parameters,
            boolean ifExists) {
        CatalogView catalog = context.getScope().catalog();
        MetadataSnapshot snapshot = catalog.getSnapshot();
        String name = fullName.getName();
        String signature = parameters == null ? null : SqlFunction.formatSignature(name, resolveTypes(parameters));
        List<Schema> schemas = fullName.getQualifier() == null
                ? catalog.getSearchedSchemas()
                : catalog.findSchema(fullName.getQualifier()).stream().toList();
        List<CatalogObject> matches = schemas.stream()
                .flatMap(schema -> SqlFunction.listOverloads(snapshot, schema.id(), name).stream())
                .filter(object -> signature == null || object.name().equals(signature))
                .toList();
        if (matches.isEmpty()) {
            NyalaException error = new NyalaException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function " + Objects.requireNonNullElse(signature, name) + " does not exist");
            Definitions.skipOrThrow(
                    context,
                    ifExists,
                    error,
                    schemas.stream()
                            .map(schema -> DefinitionKey.ofChildObjects(ObjectKind.FUNCTION, schema.id()))
                            .toList(),
                    false);
            return Optional.empty();
        } else if (signature == null && matches.size() > 1) {
            throw new NyalaException(SqlState.AMBIGUOUS_FUNCTION, "function name \"" + name + "\" is not unique")
                    .withHint("List the types of its parameters.");
        }
        CatalogObject function = matches.getFirst();
        checkOwner(catalog, function);
        return Optional.of(function);
    }

    private static void setOwner(StatementContext context, Routine.SetFunctionOwner alter) {
        CatalogObject function = findOwnFunction(context, alter.name(), alter.parameters(), false)
                .orElseThrow();
        int ownerId = context.getScope()
                .catalog()
                .getNewOwner(alter.roleName(), function.ownerId(), function.parentId())
                .id();
        context.addChange(new Change.ReplaceObject(new CatalogObject(
                function.id(),
                function.kind(),
                function.parentId(),
                function.name(),
                ownerId,
                function.columnIds(),
                function.definition())));
    }

    private static void dropFunction(StatementContext context, CatalogObject function) {
        Optional<String> caller = Dependents.listCallers(context.getScope().getSnapshot(), function.id()).stream()
                .map(Dependents.Dependent::description)
                .findFirst();
        if (caller.isPresent()) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop " + function.formatName() + " because " + caller.get() + " depends on it");
        }
        context.addChange(new Change.DropObject(function.id()));
    }

    private static boolean isBuiltIn(SqlFunction function) {
        FunctionKind kind = FunctionRegistry.findKind(function.name()).orElse(null);
        if (kind != FunctionKind.SCALAR) {
            return kind != null;
        }
        try {
            FunctionRegistry.resolveCall(
                    function.name(),
                    function.parameterTypes().stream()
                            .<Expression>map(type -> new Expression.Literal(null, type))
                            .toList());
            return true;
        } catch (NyalaException e) {
            return !e.hasKind(ErrorKind.NO_MATCHING_FUNCTION);
        }
    }

    private static void checkOwner(CatalogView catalog, CatalogObject function) {
        if (!catalog.hasRole(function.ownerId())) {
            throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + function.formatName());
        }
    }

    private static List<DataType> resolveTypes(List<Routine.Parameter> parameters) {
        return parameters.stream()
                .map(parameter -> resolveType(parameter.type()))
                .toList();
    }

    /** As in PostgreSQL, a function ignores the modifiers of its types. */
    private static DataType resolveType(TypeName name) {
        return TypeResolver.removeModifiers(Analyzer.resolveType(name));
    }
}
