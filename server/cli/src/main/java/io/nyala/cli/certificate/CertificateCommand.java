package io.nyala.cli.certificate;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.NetworkConfig;
import io.nyala.rpc.config.TlsConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command that creates TLS certificates. */
@Command(name = "certificate", description = "Creates TLS certificates for the nodes of a cluster.")
public final class CertificateCommand {
    @Command(
            name = "create",
            description =
                    "Creates a key and a certificate for the given hosts. The first use of a directory also creates the authority that signs them.")
    void createCertificate(
            @Option(
                            names = "--dir",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "The directory of the authority and the new files.")
                    Path directory,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            description = "The base name of the new files. Default: the first host.")
                    @Nullable
                    String name,
            @Option(
                            names = "--days",
                            paramLabel = "COUNT",
                            defaultValue = "825",
                            description = "How long the certificate is valid. Default: 825.")
                    int dayCount,
            @Parameters(
                            arity = "1..*",
                            paramLabel = "HOST",
                            description = "The host names and addresses by which nodes and clients reach the node.")
                    List<String> hosts)
            throws IOException {
        if (dayCount < 1 || dayCount > 3650) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "--days must be from 1 to 3650, not " + dayCount);
        }
        TlsConfig files = new CertificateAuthority(directory.toAbsolutePath())
                .issueCertificate(Objects.requireNonNullElse(name, hosts.getFirst()), hosts, Duration.ofDays(dayCount));
        System.out.println(
                "# Settings for the nodes on " + String.join(", ", hosts) + ". No node needs authority.key.");
        new TreeMap<>(NetworkConfig.formatTlsSettings(files))
                .forEach((key, value) -> System.out.println(key + " = " + value));
    }
}
