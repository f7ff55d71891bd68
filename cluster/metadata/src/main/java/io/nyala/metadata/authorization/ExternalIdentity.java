package io.nyala.metadata.authorization;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a role stands for at the identity providers. ALTER ROLE ... SET changes it.
 *
 * @param isExternalUser whether a provider decides the role's logins, instead of a password
 * @param groupNames the groups whose users become members of the role: distinguished names, or values of a token's claim
 */
public record ExternalIdentity(boolean isExternalUser, List<String> groupNames) {
    public static final ExternalIdentity NONE = new ExternalIdentity(false, List.of());
    private static final String AUTHENTICATION_SETTING = "authentication";
    private static final String GROUPS_SETTING = "external_groups";

    /** As in a distinguished name, a backslash escapes the next character. It stays in the entry. */
    private static final Pattern GROUP_ENTRY = Pattern.compile("(?:[^;\\\\]++|\\\\.?+)++");

    public static ExternalIdentity readFrom(Role role) {
        ByteString bytes = role.extensions().getValue(Extension.ROLE_EXTERNAL_IDENTITY);
        if (bytes.isEmpty()) {
            return NONE;
        }
        BinaryReader reader = new BinaryReader(bytes);
        return new ExternalIdentity(reader.readBoolean(), reader.readStrings());
    }

    /** Throws if one of roles is a member of user. It would inherit each role that a provider's groups give to user. */
    public static void checkNoMembers(Role user, Iterable<Role> roles) {
        for (Role role : roles) {
            if (role.memberOfIds().contains(user.id())) {
                throw new NyalaException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "role \"%s\" cannot both log in through an identity provider and have the member \"%s\""
                                .formatted(user.name(), role.name()));
            }
        }
    }

    public static boolean isSettingName(String name) {
        return name.equals(AUTHENTICATION_SETTING) || name.equals(GROUPS_SETTING);
    }

    /** Throws for a combination in which a login would make one external user a member of another. */
    public void checkNotMappedUser(Role role) {
        if (isExternalUser && !groupNames.isEmpty()) {
            throw new NyalaException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "role \"%s\" cannot both log in through an identity provider and have %s"
                            .formatted(role.name(), GROUPS_SETTING));
        }
    }

    /** @param text null for the default */
    public ExternalIdentity withSetting(String name, @Nullable String text) {
        if (name.equals(GROUPS_SETTING)) {
            return new ExternalIdentity(
                    isExternalUser,
                    text == null
                            ? List.of()
                            : GROUP_ENTRY
                                    .matcher(text)
                                    .results()
                                    .map(entry -> entry.group().strip())
                                    .filter(groupName -> !groupName.isEmpty())
                                    .toList());
        } else if (text != null && !text.matches("(?i)password|external")) {
            throw new NyalaException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "invalid value for parameter \"%s\": \"%s\"".formatted(name, text))
                    .withHint("Available values: password, external.");
        }
        return new ExternalIdentity("external".equalsIgnoreCase(text), groupNames);
    }

    /** Returns the entries of pg_roles.rolconfig. */
    public List<String> formatEntries() {
        List<String> entries = new ArrayList<>();
        if (isExternalUser) {
            entries.add(AUTHENTICATION_SETTING + "=external");
        }
        if (!groupNames.isEmpty()) {
            entries.add(GROUPS_SETTING + "=" + String.join("; ", groupNames));
        }
        return entries;
    }

    /** An external user loses the password, which would outlast the account at the provider. */
    public Role applyTo(Role role) {
        ByteString bytes = equals(NONE)
                ? ByteString.EMPTY
                : new BinaryWriter().writeFields(isExternalUser, groupNames).toBytes();
        return new Role(
                role.id(),
                role.name(),
                role.superuser(),
                role.canLogin(),
                isExternalUser ? null : role.scramVerifier(),
                role.memberOfIds(),
                role.extensions().withValue(Extension.ROLE_EXTERNAL_IDENTITY, bytes));
    }
}
