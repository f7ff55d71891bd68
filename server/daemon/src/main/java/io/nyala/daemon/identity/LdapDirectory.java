package io.nyala.daemon.identity;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.IdentityProvider;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Verifies a password by searching the directory for the user's entry and binding as that. Thread-safe. */
final class LdapDirectory implements IdentityProvider {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(dn|user)}");

    /** Keeps the result of a search below the size limit of a server, which is 500 entries in OpenLDAP. */
    private static final int GROUPS_PER_SEARCH = 100;

    private static final long MIN_CHECK_INTERVAL_MILLIS = 1000;
    private static final long MAX_CHECK_INTERVAL_MILLIS = 60_000;

    private final LdapServers servers;
    private final Duration checkInterval;

    /** The sessions of one user share a search. A session asks ten times per checkInterval. */
    private final LoadingCache<String, Boolean> isRemovedByUserName;

    private final String baseDn;
    private final String bindDn;
    private final String bindPassword;
    private final String userAttribute;
    private final String groupFilter;

    LdapDirectory(Settings settings) {
        servers = new LdapServers(
                settings.getValue(DaemonSetting.LDAP_URLS),
                IdentityProviders.createTlsSocketFactory(settings),
                LDAPConnectionOptions.DEFAULT_NAME_RESOLVER);
        checkInterval = Duration.ofMillis(Math.clamp(
                settings.getValue(DaemonSetting.EXTERNAL_SESSION_GRACE).toMillis(),
                MIN_CHECK_INTERVAL_MILLIS,
                MAX_CHECK_INTERVAL_MILLIS));
        isRemovedByUserName =
                Caffeine.newBuilder().expireAfterWrite(checkInterval).build(this::isUserRemoved);
        baseDn = settings.getValue(DaemonSetting.LDAP_BASE_DN);
        bindDn = settings.findValue(DaemonSetting.LDAP_BIND_DN).orElse("");
        bindPassword = bindDn.isEmpty() ? "" : settings.readSecretFile(DaemonSetting.LDAP_BIND_PASSWORD_FILE);
        userAttribute = settings.getValue(DaemonSetting.LDAP_USER_ATTRIBUTE);
        groupFilter = settings.getValue(DaemonSetting.LDAP_GROUP_FILTER);
        try {
            DN.normalize(baseDn);
            createGroupFilter(baseDn, "name");
        } catch (LDAPException e) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR, "invalid ldap-base-dn or ldap-group-filter: " + e.getMessage(), e);
        }
    }

    @Override
    public String getMethodName() {
        return "ldap";
    }

    @Override
    public boolean acceptsCredential(String credential) {
        return true;
    }

    @Override
    public boolean ownsGroup(String groupName) {
        return !OidcIssuer.isClaimValue(groupName);
    }

    @Override
    public Verification verifyCredential(String userName, String credential, Set<String> groupNames) {
        // A bind without a password is anonymous, and succeeds.
        if (credential.isEmpty()) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "the password is empty");
        }
        Set<String> matchingNames = servers.runOperation(connection -> {
            connection.bind(bindDn, bindPassword);
            String userDn = findUserDn(connection, userName);
            Set<String> names = selectGroups(connection, createGroupFilter(userDn, userName), groupNames);
            bindUser(connection, userDn, credential);
            return names;
        });
        isRemovedByUserName.put(userName, false);
        return new Verification(matchingNames, () -> checkUser(userName));
    }

    private Optional<Duration> checkUser(String userName) {
        if (isRemovedByUserName.get(userName)) {
            throw new NyalaException(SqlState.ADMIN_SHUTDOWN, "the LDAP directory no longer has the user");
        }
        return Optional.of(checkInterval.dividedBy(10));
    }

    /** An outage of the directory ends no session. */
    private boolean isUserRemoved(String userName) {
        try {
            return servers.runOperation(connection -> {
                connection.bind(bindDn, bindPassword);
                findUserDn(connection, userName);
                return false;
            });
        } catch (NyalaException e) {
            return e.hasKind(ErrorKind.WRONG_CREDENTIALS);
        }
    }

    /** Searches by the first component of each name, which is an attribute of its entry, since no standard filter tests the whole name. */
    private Set<String> selectGroups(LDAPConnection connection, Filter memberFilter, Set<String> groupNames)
            throws LDAPException {
        Set<String> matchingNames = new HashSet<>();
        for (List<String> names : groupNames.stream()
                .gather(Gatherers.windowFixed(GROUPS_PER_SEARCH))
                .toList()) {
            List<Filter> nameFilters = new ArrayList<>();
            for (String name : names) {
                RDN component = new DN(name).getRDN();
                nameFilters.add(Filter.createEqualityFilter(
                        component.getAttributeNames()[0], component.getByteArrayAttributeValues()[0]));
            }
            Filter filter = Filter.createANDFilter(memberFilter, Filter.createORFilter(nameFilters));
            Set<DN> groupDns = new HashSet<>();
            for (SearchResultEntry group : connection
                    .search(baseDn, SearchScope.SUB, filter, SearchRequest.NO_ATTRIBUTES)
                    .getSearchEntries()) {
                groupDns.add(group.getParsedDN());
            }
            for (String name : names) {
                if (groupDns.contains(new DN(name))) {
                    matchingNames.add(name);
                }
            }
        }
        return matchingNames;
    }

    /** The directory ignores case and spaces. Only one spelling may log in, or an entry could have many roles. */
    private String findUserDn(LDAPConnection connection, String userName) throws LDAPException {
        List<SearchResultEntry> entries = connection
                .search(baseDn, SearchScope.SUB, Filter.createEqualityFilter(userAttribute, userName), userAttribute)
                .getSearchEntries();
        if (entries.size() != 1) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD, "the directory has " + entries.size() + " entries for the user name");
        }
        String storedName = entries.getFirst().getAttributeValue(userAttribute);
        if (storedName == null || !storedName.toLowerCase(Locale.ROOT).equals(userName)) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD, "the user name is not the entry's " + userAttribute + " in lower case");
        }
        return entries.getFirst().getDN();
    }

    private Filter createGroupFilter(String userDn, String userName) throws LDAPException {
        return Filter.create(PLACEHOLDER
                .matcher(groupFilter)
                .replaceAll(match -> Matcher.quoteReplacement(
                        Filter.encodeValue(match.group(1).equals("dn") ? userDn : userName))));
    }

    private static void bindUser(LDAPConnection connection, String userDn, String password) throws LDAPException {
        try {
            connection.bind(userDn, password);
        } catch (LDAPException e) {
            // Servers report a locked or disabled account with various codes.
            if (ResultCode.isConnectionUsable(e.getResultCode())) {
                throw new NyalaException(
                        SqlState.INVALID_PASSWORD, e.getResultCode().getName() + " for " + userDn, e);
            }
            throw e;
        }
    }
}
