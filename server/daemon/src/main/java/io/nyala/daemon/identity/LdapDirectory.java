package io.nyala.daemon.identity;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.ServerSet;
import com.unboundid.ldap.sdk.SingleServerSet;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.IdentityProvider;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;

/** Verifies a password by searching the directory for the user's entry and binding as that. Each login has its own connection. */
final class LdapDirectory implements IdentityProvider {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(dn|user)}");

    private final List<ServerSet> servers = new ArrayList<>();
    private final String baseDn;
    private final String bindDn;
    private final String bindPassword;
    private final String userAttribute;
    private final String groupFilter;

    LdapDirectory(Settings settings) {
        LDAPConnectionOptions options = new LDAPConnectionOptions();
        options.setConnectTimeoutMillis(IdentityProviders.TIMEOUT_MILLIS);
        options.setResponseTimeoutMillis(IdentityProviders.TIMEOUT_MILLIS);
        options.setUseSynchronousMode(true);
        options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
        SocketFactory tlsSockets = new TimeoutSocketFactory(IdentityProviders.createTlsSocketFactory(settings));
        for (URI url : settings.getValue(DaemonSetting.LDAP_URLS)) {
            boolean usesTls = IdentityProviders.requirePrivateUrl(url, "ldap", "an entry of ldap-urls")
                    .getScheme()
                    .equals("ldaps");
            int defaultPort = usesTls ? 636 : 389;
            servers.add(new SingleServerSet(
                    url.getHost(),
                    url.getPort() < 0 ? defaultPort : url.getPort(),
                    usesTls ? tlsSockets : SocketFactory.getDefault(),
                    options));
        }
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
    public Predicate<String> verifyCredential(String userName, String credential) {
        // A bind without a password is anonymous, and succeeds.
        if (credential.isEmpty()) {
            throw new NyalaException(SqlState.INVALID_PASSWORD, "the password is empty");
        }
        // FailoverServerSet would not skip a server that accepts the connection and then fails a request.
        for (int serverIndex = 0; ; serverIndex++) {
            try {
                return verifyOnServer(servers.get(serverIndex), userName, credential);
            } catch (LDAPException e) {
                if (serverIndex == servers.size() - 1) {
                    throw new NyalaException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "the LDAP directory cannot verify logins: "
                                    + e.getResultCode().getName(),
                            e);
                }
            }
        }
    }

    private Predicate<String> verifyOnServer(ServerSet server, String userName, String credential)
            throws LDAPException {
        try (LDAPConnection connection = server.getConnection()) {
            connection.bind(bindDn, bindPassword);
            String userDn = findUserDn(connection, userName);
            Set<DN> groupDns = new HashSet<>();
            for (SearchResultEntry group : connection
                    .search(baseDn, SearchScope.SUB, createGroupFilter(userDn, userName), SearchRequest.NO_ATTRIBUTES)
                    .getSearchEntries()) {
                groupDns.add(group.getParsedDN());
            }
            bindUser(connection, userDn, credential);
            return groupName -> containsDn(groupDns, groupName);
        }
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

    private static boolean containsDn(Set<DN> groupDns, String groupName) {
        try {
            return !groupName.startsWith(OidcIssuer.GROUP_PREFIX) && groupDns.contains(new DN(groupName));
        } catch (LDAPException _) {
            return false; // It names a group of the token issuer.
        }
    }
}
