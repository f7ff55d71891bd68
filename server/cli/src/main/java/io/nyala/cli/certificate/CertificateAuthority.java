package io.nyala.cli.certificate;

import io.netty.util.NetUtil;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.config.TlsConfig;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A private certificate authority in a directory, which issues the certificates of a cluster's nodes. */
public final class CertificateAuthority {
    private static final String AUTHORITY_NAME = "authority";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    /** Certificates are valid from this long before their creation, for machines whose clocks are behind. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

    private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");

    private final Path directory;

    public CertificateAuthority(Path directory) {
        this.directory = directory;
    }

    /** Returns the files of the certificate with that name, whether or not they exist. */
    public TlsConfig getFiles(String name) {
        return new TlsConfig(
                directory.resolve(name + ".pem"),
                directory.resolve(name + ".key"),
                directory.resolve(AUTHORITY_NAME + ".pem"));
    }

    /** Writes a new key and a certificate for hosts, which expires with the authority at the latest. Creates that if the directory has none. */
    public TlsConfig issueCertificate(String name, List<String> hosts, Duration validity) throws IOException {
        GeneralNames alternativeNames = new GeneralNames(
                hosts.stream().map(CertificateAuthority::convertHost).toArray(GeneralName[]::new));
        TlsConfig files = getFiles(name);
        if (name.equals(AUTHORITY_NAME) || !name.matches("\\w[\\w.:-]*")) {
            throw createError("\"" + name + "\" cannot be the name of a certificate's files; pass another --name");
        }
        if (FileLookups.exists(files.privateKeyFile())) {
            throw createError(files.privateKeyFile() + " already exists; delete it to replace the certificate");
        }
        try {
            TlsConfig authorityFiles = getFiles(AUTHORITY_NAME);
            if (!FileLookups.exists(authorityFiles.certificateFile())) {
                createAuthority(authorityFiles);
            }
            X509CertificateHolder authority = readPem(authorityFiles.certificateFile(), X509CertificateHolder.class);
            PrivateKey authorityKey = KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(readPem(authorityFiles.privateKeyFile(), PrivateKeyInfo.class)
                                    .getEncoded()));
            Instant authorityExpiry = authority.getNotAfter().toInstant();
            if (authorityExpiry.isBefore(Instant.now())) {
                throw createError("%s expired at %s; create a new authority in another directory"
                        .formatted(authorityFiles.certificateFile(), authorityExpiry));
            }
            Instant expiry = Collections.min(List.of(Instant.now().plus(validity), authorityExpiry));
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder certificate = startCertificate(
                            authority.getSubject(), createSubject(name), keys.getPublic(), expiry)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                    .addExtension(Extension.subjectAlternativeName, false, alternativeNames);
            writeFiles(files, keys.getPrivate(), certificate, authorityKey);
            return files;
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw createError("cannot issue a certificate in " + directory + ": " + e.getMessage());
        }
    }

    private void createAuthority(TlsConfig files)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        DurableFiles.syncPath(Files.createDirectories(directory).resolve(".."));
        KeyPair keys = generateKeys();
        X500Name subject = createSubject("Nyala cluster authority");
        X509v3CertificateBuilder certificate = startCertificate(
                        subject, subject, keys.getPublic(), Instant.now().plus(AUTHORITY_VALIDITY))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        writeFiles(files, keys.getPrivate(), certificate, keys.getPrivate());
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name issuer, X500Name subject, PublicKey key, Instant expiry)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(128, new SecureRandom()),
                        Date.from(Instant.now().minus(CLOCK_TOLERANCE)),
                        Date.from(expiry),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static void writeFiles(
            TlsConfig files, PrivateKey key, X509v3CertificateBuilder certificate, PrivateKey signingKey)
            throws IOException, OperatorCreationException {
        SecretFiles.writePrivateFile(files.privateKeyFile(), formatPem(new JcaPKCS8Generator(key, null)));
        // This also makes the key's name durable, which is in the same directory.
        DurableFiles.replaceFile(
                files.certificateFile(),
                formatPem(certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)))
                        .getBytes(StandardCharsets.UTF_8));
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X500Name createSubject(String commonName) {
        return new X500NameBuilder()
                .addRDN(BCStyle.CN, commonName.substring(0, Math.min(64, commonName.length())))
                .build();
    }

    private static GeneralName convertHost(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!HOST_NAME.matcher(host).matches()) {
            throw createError("\"" + host + "\" is neither a host name nor an IP address");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static String formatPem(Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object object = parser.readObject();
            if (!type.isInstance(object)) {
                throw createError(file + " was not written by this command");
            }
            return type.cast(object);
        }
    }

    private static NyalaException createError(String message) {
        return new NyalaException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
}
