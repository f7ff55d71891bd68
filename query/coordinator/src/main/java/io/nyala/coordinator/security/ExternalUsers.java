package io.nyala.coordinator.security;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ExternalIdentity;
import io.nyala.metadata.authorization.RoleAttributes;
import io.nyala.parser.ParserLimits;
import io.nyala.runtime.proto.AuditRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps the role of an external user, and its memberships in mapped roles, equal to what its provider reports. Thread-safe. */
record ExternalUsers(MetadataService metadata, AuditLog auditLog) {
    /** A connection pool opens many sessions at once, of which only one can create the role. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /**
     * Returns the role of an authenticated user, which the first login creates. Throws INVALID_PASSWORD if the user may not log in.
     *
     * @param admissionListener runs once it is known that the user may log in, before any change
     */
    Role synchronizeRole(String userName, String clientHost, GroupReport report, Runnable admissionListener) {
        long minVersion = 0;
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            MetadataSnapshot snapshot = Futures.awaitResult(
                    StaleAccess.requestSnapshot(metadata, minVersion, candidate -> candidate.findRole(userName)));
            SequencedMap<Change, AuditRecord.Builder> changes = listChanges(snapshot, userName, report);
            if (attemptIndex == 0) {
                admissionListener.run();
            }
            if (changes.isEmpty()) {
                return snapshot.findRole(userName).orElseThrow();
            }
            changes.values().forEach(record -> record.setUserName(userName).setClientAddress(clientHost));
            List<Change> request = new ArrayList<>(listGuards(snapshot, changes.keySet()));
            request.addAll(changes.keySet());
            auditLog.createChange(snapshot, List.copyOf(changes.values()), metadata::allocateObjectId)
                    .ifPresent(request::add);
            try {
                minVersion = metadata.commitChanges(request, List.of(), true).version();
            } catch (NyalaException e) {
                if (!e.hasKind(ErrorKind.DUPLICATE_NAME) && !e.hasKind(ErrorKind.CONFLICT)) {
                    throw e;
                }
                // The concurrent commit may not be visible yet. This one follows it.
                minVersion = metadata.commitChanges(List.of(), List.of(), true).version();
            }
        }
        throw new NyalaException(
                SqlState.CANNOT_CONNECT_NOW, "the user's role keeps being changed concurrently; retry the login");
    }

    /**
     * Returns changes without effect, which fail the commit if a role of one of its memberships differs from snapshot. No later
     * login would revoke a role whose mapping had been reset meanwhile, or a role of a user who had become local.
     */
    private static List<Change> listGuards(MetadataSnapshot snapshot, Set<Change> changes) {
        return changes.stream()
                .flatMap(change -> change instanceof Change.SetMembership membership
                        ? Stream.of(membership.groupId(), membership.memberId())
                        : Stream.empty())
                .distinct()
                .flatMap(roleId -> snapshot.findRole(roleId).stream())
                .<Change>map(role -> new Change.AlterRole(role, role))
                .toList();
    }

    private SequencedMap<Change, AuditRecord.Builder> listChanges(
            MetadataSnapshot snapshot, String userName, GroupReport report) {
        Map<Role, Boolean> expectedMemberships = new LinkedHashMap<>();
        List<Integer> currentIds =
                snapshot.findRole(userName).map(Role::memberOfIds).orElse(List.of());
        Predicate<Role> isRestricted = GroupReport.findRestrictedRoles(snapshot);
        for (Role group : snapshot.getRoles()) {
            ExternalIdentity identity = ExternalIdentity.readFrom(group);
            if (!identity.groupNames().isEmpty()) {
                // Release 0.5 let an external user have a mapping. A login revokes what that has granted.
                expectedMemberships.put(
                        group,
                        !identity.isExternalUser()
                                && report.decideMembership(group, currentIds.contains(group.id()), isRestricted));
            }
        }
        SequencedMap<Change, AuditRecord.Builder> changes = new LinkedHashMap<>();
        String quotedName = SqlQuoting.quoteIdentifier(userName);
        Role user = snapshot.findRole(userName)
                .orElseGet(() -> createUser(userName, expectedMemberships.containsValue(true)));
        if (!user.canLogin() || !ExternalIdentity.readFrom(user).isExternalUser()) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "role \"" + userName + "\" is not permitted to log in");
        } else if (snapshot.findRole(user.id()).isEmpty()) {
            changes.put(
                    new Change.CreateRole(user), createRecord("CREATE ROLE", "CREATE USER " + quotedName, userName));
        }
        try {
            ExternalIdentity.checkNoMembers(user, snapshot.getRoles());
        } catch (NyalaException e) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, e.getMessage(), e);
        }
        expectedMemberships.forEach((group, isMember) -> {
            if (user.memberOfIds().contains(group.id()) != isMember) {
                String groupName = SqlQuoting.quoteIdentifier(group.name());
                changes.put(
                        new Change.SetMembership(group.id(), user.id(), isMember),
                        isMember
                                ? createRecord(
                                        "GRANT ROLE",
                                        "GRANT " + groupName + " TO " + quotedName,
                                        userName,
                                        group.name())
                                : createRecord(
                                        "REVOKE ROLE",
                                        "REVOKE " + groupName + " FROM " + quotedName,
                                        userName,
                                        group.name()));
                Role newGroup = RoleAttributes.readFrom(group)
                        .withAdministrator(user.id(), false)
                        .applyTo(group);
                if (!isMember && !newGroup.equals(group)) {
                    changes.put(
                            new Change.AlterRole(newGroup, group),
                            createRecord(
                                    "REVOKE ROLE",
                                    "REVOKE ADMIN OPTION FOR " + groupName + " FROM " + quotedName,
                                    userName,
                                    group.name()));
                }
            }
        });
        return changes;
    }

    private Role createUser(String userName, boolean hasMappedGroup) {
        if (!hasMappedGroup) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD,
                    "user \"" + userName + "\" is in no group that is mapped to a role by external_groups");
        } else if (Role.isReservedName(userName)
                || userName.getBytes(StandardCharsets.UTF_8).length > ParserLimits.MAX_IDENTIFIER_BYTES) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD,
                    "role name \"%s\" is reserved or longer than %d bytes"
                            .formatted(userName, ParserLimits.MAX_IDENTIFIER_BYTES));
        }
        return new ExternalIdentity(true, List.of())
                .applyTo(new Role(metadata.allocateObjectId(), userName, false, true, null, List.of()));
    }

    private static AuditRecord.Builder createRecord(String commandName, String text, String... roleNames) {
        return AuditRecord.newBuilder()
                .setDetail(commandName + " at login")
                .setText(text)
                .addAllObjectNames(List.of(roleNames));
    }
}
