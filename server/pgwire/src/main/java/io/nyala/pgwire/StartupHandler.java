package io.nyala.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.util.TlsServerEndpoint;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.coordinator.security.LoginCheck;
import io.nyala.coordinator.security.ScramVerifier;
import io.nyala.metadata.access.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the start of a connection: TLS negotiation, cancel requests and authentication. Thread-safe. */
final class StartupHandler {
    static final int PROTOCOL_VERSION = 3 << 16;

    private static final Logger LOG = LoggerFactory.getLogger(StartupHandler.class);
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final int GSS_ENCRYPTION_REQUEST = 80877104;
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";
    private static final int AUTHENTICATION_OK = 0;
    private static final int AUTHENTICATION_CLEARTEXT_PASSWORD = 3;
    private static final int AUTHENTICATION_SASL = 10;
    private static final int AUTHENTICATION_SASL_CONTINUE = 11;
    private static final int AUTHENTICATION_SASL_FINAL = 12;

    /** The client's first message after encryption is settled, and the socket that carries the rest. */
    record StartupRequest(Socket socket, int code, FrontendMessage message) {}

    record Login(Role role, LoginCheck check, Map<String, String> parameters) {}

    private final @Nullable SSLContext tlsContext;
    private final Authenticator authenticator;
    private final ConnectionRegistry registry;
    private final SecureRandom random = new SecureRandom();

    StartupHandler(@Nullable SSLContext tlsContext, Authenticator authenticator, ConnectionRegistry registry) {
        this.tlsContext = tlsContext;
        this.authenticator = authenticator;
        this.registry = registry;
    }

    /** Answers encryption requests. Reads are unbuffered, so no plain text can be taken for part of a TLS session. */
    StartupRequest negotiateEncryption(Socket plainSocket) throws IOException {
        Socket socket = plainSocket;
        Set<Integer> answeredCodes = new HashSet<>();
        while (true) {
            FrontendMessage message = new MessageDecoder(socket.getInputStream()).readStartupMessage();
            int code = message.readInt();
            if ((code != SSL_REQUEST && code != GSS_ENCRYPTION_REQUEST) || !answeredCodes.add(code)) {
                return new StartupRequest(socket, code, message);
            }
            if (code == SSL_REQUEST && tlsContext != null) {
                socket.getOutputStream().write('S');
                socket = tlsContext.getSocketFactory().createSocket(socket, null, true);
            } else {
                socket.getOutputStream().write('N');
            }
        }
    }

    /** Returns the authenticated user, or nothing if request was a cancel request. */
    Optional<Login> authenticateClient(StartupRequest request, MessageWriter writer) throws IOException {
        FrontendMessage message = request.message();
        if (request.code() == CANCEL_REQUEST) {
            registry.cancelStatement(new ConnectionRegistry.BackendKey(message.readInt(), message.readInt()));
            return Optional.empty();
        }
        if (request.code() >>> 16 != PROTOCOL_VERSION >>> 16) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "unsupported frontend protocol %d.%d: server supports 3.0"
                            .formatted(request.code() >>> 16, request.code() & 0xFFFF));
        }
        if (tlsContext != null && !(request.socket() instanceof SSLSocket)) {
            throw new NyalaException(
                            SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this server accepts TLS connections only")
                    .withHint("Connect with sslmode=verify-full.");
        }
        // The parsed parameters take 30 times the memory of the message, so a pending login keeps only the message.
        String userName = negotiateProtocol(request, writer);
        Authenticator.Login login = authenticator.isExternalUser(userName)
                ? runCleartextExchange(userName, request.socket(), writer)
                : runScramExchange(userName, request.socket(), writer);
        writer.writeAuthentication(AUTHENTICATION_OK, "");
        Map<String, String> parameters = readParameters(message);
        parameters
                .keySet()
                .removeIf(name ->
                        name.startsWith(PROTOCOL_OPTION_PREFIX) || name.equals("replication") || name.equals("user"));
        return Optional.of(new Login(login.role(), login.check(), parameters));
    }

    /** Does not change the read position of startupMessage. */
    private static Map<String, String> readParameters(FrontendMessage startupMessage) {
        FrontendMessage message = startupMessage.duplicateMessage();
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            parameters.put(name, message.readString());
        }
        message.checkEnd();
        return parameters;
    }

    /** Returns the user name. */
    private static String negotiateProtocol(StartupRequest request, MessageWriter writer) {
        Map<String, String> parameters = readParameters(request.message());
        List<String> protocolOptions = parameters.keySet().stream()
                .filter(name -> name.startsWith(PROTOCOL_OPTION_PREFIX))
                .toList();
        if (request.code() != PROTOCOL_VERSION || !protocolOptions.isEmpty()) {
            writer.writeNegotiateProtocolVersion(protocolOptions);
        }
        String replication = parameters.get("replication");
        if (replication != null && !replication.matches("(?i)false|off|no|0")) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "replication connections are not supported");
        }
        String userName = parameters.get("user");
        if (userName == null || userName.isEmpty()) {
            throw new NyalaException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        }
        return userName;
    }

    private Authenticator.Login runScramExchange(String userName, Socket socket, MessageWriter writer)
            throws IOException {
        MessageDecoder decoder = new MessageDecoder(socket.getInputStream());
        byte[] certificateHash = hashCertificate(socket);
        List<String> mechanismNames = certificateHash == null
                ? List.of(ScramExchange.MECHANISM_NAME)
                : List.of(ScramExchange.PLUS_MECHANISM_NAME, ScramExchange.MECHANISM_NAME);
        writer.writeAuthentication(AUTHENTICATION_SASL, String.join("\0", mechanismNames) + "\0\0");
        writer.flush();
        ScramVerifier verifier = authenticator.getVerifier(userName);
        FrontendMessage initialResponse = decoder.readSaslResponse();
        String mechanismName = initialResponse.readString();
        if (!mechanismNames.contains(mechanismName)) {
            throw new NyalaException(
                    SqlState.PROTOCOL_VIOLATION, "client selected an invalid SASL authentication mechanism");
        }
        int initialLength = initialResponse.readInt();
        String clientFirst = initialLength == -1
                ? sendChallenge("", decoder, writer)
                : UTF_8.decode(initialResponse.readBytes(initialLength)).toString();
        ScramExchange exchange = new ScramExchange(
                verifier, mechanismName, certificateHash, clientFirst, ScramFunctions.nonce(24, random));
        String clientFinal = sendChallenge(exchange.getServerFirstMessage(), decoder, writer);
        Optional<String> serverFinal = exchange.verifyClientFinalMessage(clientFinal);
        InetAddress address = socket.getInetAddress();
        Authenticator.Login login = authenticator
                .finishLogin(
                        userName,
                        address.getHostAddress(),
                        !address.isLoopbackAddress(),
                        verifier,
                        serverFinal.isPresent())
                .orElseThrow(() -> reportFailure(userName, socket));
        writer.writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinal.orElseThrow());
        return login;
    }

    /** An identity provider needs the password or token itself. */
    private Authenticator.Login runCleartextExchange(String userName, Socket socket, MessageWriter writer)
            throws IOException {
        InetAddress address = socket.getInetAddress();
        try {
            return authenticator
                    .finishExternalLogin(
                            userName,
                            address.getHostAddress(),
                            socket instanceof SSLSocket || address.isLoopbackAddress(),
                            () -> requestPassword(socket, writer))
                    .orElseThrow(() -> reportFailure(userName, socket));
        } catch (UncheckedIOException e) {
            throw new IOException(e);
        }
    }

    private static String requestPassword(Socket socket, MessageWriter writer) {
        try {
            writer.writeAuthentication(AUTHENTICATION_CLEARTEXT_PASSWORD, "");
            writer.flush();
            return new MessageDecoder(socket.getInputStream()).readPassword();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static NyalaException reportFailure(String userName, Socket socket) {
        // The name is not logged: users sometimes type their password as the name.
        LOG.info("Password authentication failed for a client at {}", socket.getRemoteSocketAddress());
        return new NyalaException(
                SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + userName + "\"");
    }

    /** Returns the tls-server-end-point data (RFC 5929), or null without TLS or if the certificate's signature names no hash. */
    private static byte @Nullable [] hashCertificate(Socket socket) {
        try {
            return socket instanceof SSLSocket tlsSocket
                    ? TlsServerEndpoint.getChannelBindingHash(
                            (X509Certificate) tlsSocket.getSession().getLocalCertificates()[0])
                    : null;
        } catch (CertificateEncodingException | NoSuchAlgorithmException e) {
            return null;
        }
    }

    /** Returns the client's response. */
    private static String sendChallenge(String challenge, MessageDecoder decoder, MessageWriter writer)
            throws IOException {
        writer.writeAuthentication(AUTHENTICATION_SASL_CONTINUE, challenge);
        writer.flush();
        return UTF_8.decode(decoder.readSaslResponse().readRemainingBytes()).toString();
    }
}
