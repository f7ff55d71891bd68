package io.nyala.coordinator.security;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ExternalIdentity;
import io.nyala.metadata.authorization.RowPolicy;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one login has learned about its user's groups. A restrictive policy makes the loss of a role a gain of access, so a group
 * of which the provider said nothing does not count as one that lacks the user.
 *
 * @param requestedNames the entries of external_groups for which the provider was asked
 * @param matchingNames those whose group has the user, or null if the credential lists no groups
 */
record GroupReport(Set<String> requestedNames, @Nullable Set<String> matchingNames) {
    /** Returns whether the user belongs to mappedRole after the login. Throws INVALID_PASSWORD if neither answer is safe. */
    boolean decideMembership(Role mappedRole, boolean isMember, Predicate<Role> isRestricted) {
        List<String> groupNames = ExternalIdentity.readFrom(mappedRole).groupNames();
        boolean isRequested = !Collections.disjoint(groupNames, requestedNames);
        if (matchingNames != null && isRequested) {
            return !Collections.disjoint(groupNames, matchingNames)
                    || (isMember && !requestedNames.containsAll(groupNames) && isRestricted.test(mappedRole));
        }
        // Some issuers omit the claim for a user without groups, so keeping the role could keep withdrawn access.
        if (isMember ? isRequested : isRestricted.test(mappedRole)) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD,
                    "the login cannot tell whether the user belongs to role \"%s\", because %s"
                            .formatted(
                                    mappedRole.name(),
                                    isRequested
                                            ? "the token lacks the claim oidc-groups-claim"
                                            : "its external_groups name no group of this provider"));
        }
        return isMember;
    }

    /** Returns a test of whether a restrictive policy names a role, or one that it inherits from. */
    static Predicate<Role> findRestrictedRoles(MetadataSnapshot snapshot) {
        Set<Integer> namedIds = RowPolicy.listAllPolicies(snapshot).stream()
                .filter(policy -> !policy.isPermissive())
                .flatMap(policy -> policy.roleIds().stream())
                .filter(roleId -> roleId != Role.PUBLIC_ID)
                .collect(Collectors.toSet());
        return role ->
                !namedIds.isEmpty() && !Collections.disjoint(namedIds, snapshot.collectInheritedRoleIds(role.id()));
    }
}
