package io.nyala.daemon.config;

import io.nyala.rpc.config.ClusterSecret;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.config.TransportConfig;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The addresses, ports and security of a node, with computed defaults filled in and cross-checked. */
public record NetworkConfig(TransportConfig transport, int httpPort) {
    /** One data event loop moves about as many bytes as this many query threads produce. */
    private static final int PROCESSORS_PER_DATA_THREAD = 4;

    public static NetworkConfig createFrom(Settings settings) {
        String name = settings.getValue(DaemonSetting.NAME);
        String bindHost = settings.getValue(DaemonSetting.BIND_ADDRESS);
        InetAddress bindAddress = resolveBindAddress(bindHost);
        if (bindAddress.isAnyLocalAddress()
                && settings.findValue(DaemonSetting.ADVERTISED_HOST).isEmpty()) {
            throw Settings.createError(
                    "setting advertised-host is required, because bind-address " + bindHost + " is a wildcard");
        }
        int port = settings.findValue(DaemonSetting.PORT)
                .orElse(
                        switch (settings.getRole()) {
                            case WORKER -> 7400;
                            case HEALTH -> 7410;
                            case CATALOG -> 7420;
                        });
        TransportConfig transport = new TransportConfig(
                name,
                bindHost,
                settings.findValue(DaemonSetting.ADVERTISED_HOST).orElse(bindHost),
                port,
                new ClusterSecret(settings.readSecretFile(DaemonSetting.SECRET_FILE)),
                findTlsConfig(settings, bindAddress),
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), PROCESSORS_PER_DATA_THREAD),
                TransportConfig.DEFAULT_SILENCE_TIMEOUT);
        return new NetworkConfig(
                transport, settings.findValue(DaemonSetting.HTTP_PORT).orElse(port + 1));
    }

    /** Returns the settings, by key, that make a node use files. */
    public static Map<String, String> formatTlsSettings(TlsConfig files) {
        return Map.of(
                DaemonSetting.TLS_CERTIFICATE_FILE.key(),
                        files.certificateFile().toString(),
                DaemonSetting.TLS_KEY_FILE.key(), files.privateKeyFile().toString(),
                DaemonSetting.TLS_AUTHORITY_FILE.key(), files.authorityFile().toString());
    }

    private static InetAddress resolveBindAddress(String host) {
        try {
            return InetAddress.getAllByName(host)[0];
        } catch (UnknownHostException _) {
            throw Settings.createError("bind-address " + host + " is not a known host name or address");
        }
    }

    private static @Nullable TlsConfig findTlsConfig(Settings settings, InetAddress bindAddress) {
        String mode = settings.getValue(DaemonSetting.TLS);
        boolean hasCertificate =
                settings.findValue(DaemonSetting.TLS_CERTIFICATE_FILE).isPresent();
        if (mode.equals("off") || (mode.equals("auto") && bindAddress.isLoopbackAddress() && !hasCertificate)) {
            return null;
        }
        if (!hasCertificate) {
            throw Settings.createError(
                            "TLS is on, as it is by default beyond loopback, but tls-certificate-file is not set")
                    .withHint(
                            "Create certificates with \"nyala certificate create\", or set tls to off on a trusted network.");
        }
        return new TlsConfig(
                settings.getReadableFile(DaemonSetting.TLS_CERTIFICATE_FILE),
                settings.getReadableFile(DaemonSetting.TLS_KEY_FILE),
                settings.getReadableFile(DaemonSetting.TLS_AUTHORITY_FILE));
    }
}
