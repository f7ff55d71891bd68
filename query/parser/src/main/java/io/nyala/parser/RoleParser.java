package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.GrantTarget;
import io.nyala.parser.ast.Statement.ObjectKind;
import io.nyala.parser.ast.Statement.RoleOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses the statements about roles and privileges. */
final class RoleParser {
    private RoleParser() {}

    static Statement parseCreateRole(TokenStream tokens) {
        boolean isUser = tokens.readToken().text().equals("user");
        String name = tokens.readIdentifier();
        RoleOptions options = parseOptions(tokens, new RoleOptions(isUser, null, null));
        List<String> memberOf = List.of();
        if (tokens.acceptToken("in")) {
            tokens.expectAny("role", "group");
            memberOf = tokens.parseList(TokenStream::readIdentifier);
        }
        return new Statement.CreateRole(name, parseOptions(tokens, options), memberOf);
    }

    /** Parses what follows ALTER ROLE. */
    static Statement parseAlterRole(TokenStream tokens) {
        String name = tokens.readIdentifier();
        tokens.rejectFeature("this form of ALTER ROLE", "rename", "in");
        if (tokens.acceptSequence("resource", "group")) {
            return ResourceGroupParser.parseAssignment(tokens, name);
        }
        if (tokens.isAt("set") || tokens.isAt("reset")) {
            return switch (tokens.isAt("set") ? SessionParser.parseSet(tokens) : SessionParser.parseReset(tokens)) {
                case Statement.SetVariable set
                when !set.isLocal() -> new Statement.AlterRoleSetting(name, set.name(), set.values());
                case Statement.ResetVariable reset -> new Statement.AlterRoleSetting(name, reset.name(), List.of());
                default -> throw tokens.createSyntaxError();
            };
        }
        return new Statement.AlterRole(name, parseOptions(tokens, new RoleOptions(null, null, null)));
    }

    private static RoleOptions parseOptions(TokenStream tokens, RoleOptions defaults) {
        @Nullable Boolean canLogin = defaults.canLogin();
        @Nullable Boolean isSuperuser = defaults.isSuperuser();
        @Nullable String password = defaults.password();
        @Nullable Integer connectionLimit = defaults.connectionLimit();
        @Nullable Boolean bypassesRowSecurity = defaults.bypassesRowSecurity();
        @Nullable Boolean canCreateRoles = defaults.canCreateRoles();
        @Nullable String validUntil = defaults.validUntil();
        tokens.acceptToken("with");
        while (!tokens.isAtStatementEnd() && !tokens.isAt("in")) {
            String keyword = tokens.peekSyntax();
            switch (keyword) {
                case "login", "nologin" -> canLogin = tokens.readLabel().equals("login");
                case "superuser", "nosuperuser" ->
                    isSuperuser = tokens.readLabel().equals("superuser");
                case "encrypted", "password" -> {
                    tokens.acceptToken("encrypted");
                    tokens.expectTokens("password");
                    password = tokens.acceptToken("null") ? "" : tokens.readText(Kind.STRING);
                }
                case "connection" -> connectionLimit = parseConnectionLimit(tokens);
                case "bypassrls", "nobypassrls" ->
                    bypassesRowSecurity = tokens.readLabel().equals("bypassrls");
                case "createrole", "nocreaterole" ->
                    canCreateRoles = tokens.readLabel().equals("createrole");
                case "valid" -> {
                    tokens.expectTokens("valid", "until");
                    validUntil = tokens.readText(Kind.STRING);
                }
                case "inherit", "nocreatedb", "noreplication" -> tokens.readToken();
                case "noinherit", "createdb", "replication" ->
                    throw tokens.createUnsupportedError("role option " + keyword.toUpperCase(Locale.ROOT));
                default -> throw tokens.createSyntaxError();
            }
        }
        return new RoleOptions(
                canLogin, isSuperuser, password, connectionLimit, bypassesRowSecurity, canCreateRoles, validUntil);
    }

    private static int parseConnectionLimit(TokenStream tokens) {
        tokens.expectTokens("connection", "limit");
        int sign = tokens.acceptToken("-") ? -1 : 1;
        if (!tokens.peekToken(0).text().matches("\\d{1,9}")) {
            throw tokens.createSyntaxError();
        }
        return sign * Integer.parseInt(tokens.readToken().text());
    }

    static Statement parseGrantOrRevoke(TokenStream tokens) {
        boolean isRevoke = tokens.readToken().text().equals("revoke");
        if (isRevoke && tokens.acceptSequence("admin", "option", "for")) {
            return new Statement.GrantRoles(
                    true, tokens.parseList(TokenStream::readIdentifier), parseGrantees(tokens, true), true);
        }
        List<Statement.ColumnPrivilege> columnPrivileges = new ArrayList<>();
        List<String> names = parseGrantedNames(tokens, columnPrivileges::add);
        if (!names.isEmpty() && columnPrivileges.isEmpty() && !tokens.isAt("on")) {
            List<String> members = parseGrantees(tokens, isRevoke);
            boolean hasAdminOption = !isRevoke && tokens.acceptSequence("with", "admin", "option");
            // pg_dumpall writes this clause. A membership records no grantor, and needs the rights of the current role.
            if (!isRevoke && tokens.acceptSequence("granted", "by")) {
                tokens.readIdentifier();
            }
            return new Statement.GrantRoles(isRevoke, names, members, hasAdminOption);
        }
        tokens.expectTokens("on");
        GrantTarget target = parseTarget(tokens);
        ObjectKind kind = target == GrantTarget.TABLE ? ObjectKind.TABLE : ObjectKind.SCHEMA;
        List<QualifiedName> objects = tokens.parseList(_ -> DefinitionParser.parseObjectName(tokens, kind));
        return finishGrant(tokens, isRevoke, names, target, objects, columnPrivileges);
    }

    /** Parses what follows ALTER DEFAULT PRIVILEGES. */
    static Statement parseDefaultPrivileges(TokenStream tokens) {
        List<String> ownerNames = List.of();
        List<QualifiedName> schemas = List.of();
        while (true) {
            if (ownerNames.isEmpty() && tokens.acceptToken("for")) {
                tokens.expectAny("role", "user");
                ownerNames = tokens.parseList(TokenStream::readIdentifier);
            } else if (schemas.isEmpty() && tokens.acceptSequence("in", "schema")) {
                schemas = tokens.parseList(_ -> DefinitionParser.parseObjectName(tokens, ObjectKind.SCHEMA));
            } else {
                break;
            }
        }
        boolean isRevoke = tokens.expectAny("grant", "revoke").equals("revoke");
        List<String> names = parseGrantedNames(tokens, _ -> {
            throw tokens.createError(SqlState.INVALID_GRANT_OPERATION, "default privileges cannot be set for columns");
        });
        tokens.expectTokens("on");
        tokens.rejectFeature("a privilege on this kind of object", "sequences", "functions", "routines", "types");
        GrantTarget target =
                tokens.expectAny("tables", "schemas").equals("tables") ? GrantTarget.TABLE : GrantTarget.SCHEMA;
        return new Statement.AlterDefaultPrivileges(
                ownerNames, finishGrant(tokens, isRevoke, names, target, schemas, List.of()));
    }

    /** Returns the privileges or roles after GRANT or REVOKE, and an empty list for ALL. Those with columns go to columnPrivilegeSink. */
    private static List<String> parseGrantedNames(
            TokenStream tokens, Consumer<Statement.ColumnPrivilege> columnPrivilegeSink) {
        if (tokens.peekToken(1).getSyntax().equals("option")) {
            throw tokens.createUnsupportedError("a grant option");
        }
        boolean isAll = tokens.acceptSequence("all", "privileges") || tokens.acceptToken("all");
        List<String> names = new ArrayList<>();
        do {
            String name = isAll ? "all" : tokens.readLabel();
            if (tokens.isAt("(")) {
                columnPrivilegeSink.accept(
                        new Statement.ColumnPrivilege(name.toUpperCase(Locale.ROOT), tokens.readOptionalColumnNames()));
            } else if (!isAll) {
                names.add(name);
            }
        } while (!isAll && tokens.acceptToken(","));
        return names;
    }

    private static Statement.GrantPrivileges finishGrant(
            TokenStream tokens,
            boolean isRevoke,
            List<String> names,
            GrantTarget target,
            List<QualifiedName> objects,
            List<Statement.ColumnPrivilege> columnPrivileges) {
        List<String> privileges =
                names.stream().map(name -> name.toUpperCase(Locale.ROOT)).toList();
        return new Statement.GrantPrivileges(
                isRevoke, privileges, target, objects, parseGrantees(tokens, isRevoke), columnPrivileges);
    }

    private static GrantTarget parseTarget(TokenStream tokens) {
        if (tokens.acceptSequence("all", "tables", "in", "schema")) {
            return GrantTarget.ALL_TABLES_IN_SCHEMA;
        }
        if (tokens.peekToken(1).isIdentifier()) {
            tokens.rejectFeature("a privilege on this kind of object", "all", "database", "function", "sequence");
            if (tokens.acceptToken("schema")) {
                return GrantTarget.SCHEMA;
            }
        }
        tokens.acceptToken("table");
        return GrantTarget.TABLE;
    }

    private static List<String> parseGrantees(TokenStream tokens, boolean isRevoke) {
        tokens.expectTokens(isRevoke ? "from" : "to");
        List<String> grantees = tokens.parseList(TokenStream::readIdentifier);
        if (!tokens.isAtSequence("with", "admin")) {
            tokens.rejectFeature("a grant option", "with");
        }
        if (isRevoke) {
            DefinitionParser.parseCascade(tokens);
        }
        return grantees;
    }
}
