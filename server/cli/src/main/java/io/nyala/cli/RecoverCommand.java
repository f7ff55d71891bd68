package io.nyala.cli;

import io.nyala.catalog.CatalogRecovery;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NetworkConfig;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.proto.RecoveryResponse;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The only way to make the catalog serve, or replace witnesses, without the evidence of the recovery rule. */
@Command(
        name = "recover",
        description =
                "Shows the nodes that the catalog waits for. With --without or --powered-off, goes on without them.")
final class RecoverCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(30);

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description =
                    "The configuration file of a worker or catalog replica on this machine. In a local cluster: DIRECTORY/run/worker-1.conf.")
    private Path configFile = Path.of("");

    @Option(
            names = "--without",
            split = ",",
            paramLabel = "NODE",
            description = "The awaited nodes to give up: workers by name, and catalog replicas by address.")
    private List<String> abandonedNames = new ArrayList<>();

    @Option(
            names = "--powered-off",
            split = ",",
            paramLabel = "WORKER",
            description =
                    "States that the awaited witnesses do not run, and replaces them. If they are only cut off, their clients read stale data.")
    private List<String> poweredOffNames = new ArrayList<>();

    @Option(
            names = "--accept-missing-files",
            description =
                    "In a restore, keeps a worker's later metadata although no worker has some of its data files. Their tables fail until those partitions are dropped.")
    private boolean acceptsMissingFiles;

    @Override
    public Integer call() throws InterruptedException {
        Settings settings = Settings.load(NodeRole.CATALOG, configFile, Map.of(DaemonSetting.NAME.key(), "recover"));
        try (NettyTransport transport = NettyTransport.start(
                NetworkConfig.createFrom(settings).transport().withPort(0))) {
            CatalogRecovery recovery =
                    new CatalogRecovery(transport, settings.getValue(DaemonSetting.CATALOG_ADDRESSES));
            RecoveryResponse response = waitForResponse(
                    recovery,
                    RecoveryRequest.getDefaultInstance(),
                    STATUS_TIMEOUT,
                    answer -> answer.getServing()
                            || !answer.getStatus().getReason().isEmpty());
            if (!response.getServing() && (!abandonedNames.isEmpty() || acceptsMissingFiles)) {
                if (!abandonedNames.isEmpty()) {
                    checkNames(response);
                    System.out.println(describeLoss(abandonedNames, response.getVersion()));
                }
                String firstReason = response.getStatus().getReason();
                response = waitForResponse(
                        recovery,
                        RecoveryRequest.newBuilder()
                                .addAllAbandonedNames(abandonedNames)
                                .addAllAbandonedNames(
                                        acceptsMissingFiles ? List.of(RestoredState.BACKUP_MEMBER_NAME) : List.of())
                                .build(),
                        RECOVERY_TIMEOUT,
                        answer -> answer.getServing()
                                || (answer.getStatus().getLaterFilesMissing()
                                        && !acceptsMissingFiles
                                        && !answer.getStatus().getReason().equals(firstReason))
                                || (!abandonedNames.containsAll(listBlockingNames(answer))
                                        && listBlockingNames(answer).stream().noneMatch(abandonedNames::contains)));
            }
            if (!poweredOffNames.isEmpty() && waitsOnlyForPoweredOffWitnesses(response)) {
                System.out.println(describeStaleReadRisk(poweredOffNames));
                response = waitForResponse(
                        recovery,
                        RecoveryRequest.newBuilder()
                                .addAllPoweredOffNames(poweredOffNames)
                                .build(),
                        REPLACEMENT_TIMEOUT,
                        answer -> answer.getServing() && !waitsOnlyForPoweredOffWitnesses(answer));
            }
            if (response.getAwaitedWitnessNamesCount() > 0) {
                printWitnessWait(response);
                return poweredOffNames.isEmpty() && !abandonedNames.isEmpty() ? 0 : 1;
            }
            if (response.getServing()) {
                System.out.println("The catalog serves metadata version " + response.getVersion() + ".");
                return 0;
            }
            printWait(response);
            return 1;
        }
    }

    /** Polls until isFinal holds or timeout has passed, and returns the last answer. */
    private static RecoveryResponse waitForResponse(
            CatalogRecovery recovery, RecoveryRequest request, Duration timeout, Predicate<RecoveryResponse> isFinal)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        RecoveryResponse response = recovery.sendRequest(request);
        while (!isFinal.test(response) && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            response = recovery.sendRequest(request);
        }
        return response;
    }

    private boolean waitsOnlyForPoweredOffWitnesses(RecoveryResponse response) {
        return response.getAwaitedWitnessNamesCount() > 0
                && response.getOverrideObstacle().isEmpty()
                && poweredOffNames.containsAll(response.getAwaitedWitnessNamesList());
    }

    private void printWitnessWait(RecoveryResponse response) {
        List<String> names = response.getAwaitedWitnessNamesList();
        System.out.println(
                "The catalog serves, but sync writes wait for the witnesses " + String.join(", ", names) + ".");
        if (!response.getOverrideObstacle().isEmpty()) {
            System.out.println("They cannot be replaced: " + response.getOverrideObstacle() + ".");
            return;
        }
        System.out.println("Start them if you can. Otherwise power them off, and replace them:");
        System.out.println("  nyala recover --config " + configFile + " --powered-off " + String.join(",", names));
        System.out.println(describeStaleReadRisk(names));
    }

    private static String describeStaleReadRisk(List<String> names) {
        return "If %s still run behind a partition, their clients may read stale data."
                .formatted(String.join(", ", names));
    }

    /** While later files are missing, the catalog may no longer name the workers that an earlier command gave up. */
    private void checkNames(RecoveryResponse response) {
        List<String> blockingNames = listBlockingNames(response);
        if (!response.getStatus().getLaterFilesMissing()
                && abandonedNames.stream().noneMatch(blockingNames::contains)) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the catalog waits for none of " + abandonedNames + ", but for " + blockingNames);
        }
    }

    private void printWait(RecoveryResponse response) {
        String reason = response.getStatus().getReason();
        System.out.println(
                "The catalog does not serve: " + (reason.isEmpty() ? "it is still recovering" : reason) + ".");
        List<String> names = Stream.concat(abandonedNames.stream(), listBlockingNames(response).stream())
                .distinct()
                .toList();
        if (!listBlockingNames(response).isEmpty()) {
            System.out.println("Start them if you can. If their disks are lost, go on without them:");
            System.out.println("  nyala recover --config " + configFile + " --without " + String.join(",", names));
            System.out.println(describeLoss(names, response.getVersion()));
        } else if (response.getStatus().getLaterFilesMissing() && !names.isEmpty()) {
            System.out.println("Either way, repeat --without " + String.join(",", names) + ".");
        }
    }

    private static List<String> listBlockingNames(RecoveryResponse response) {
        return Stream.concat(
                        response.getStatus().getAwaitedNamesList().stream(),
                        response.getStatus().getForkedNamesList().stream())
                .toList();
    }

    private static String describeLoss(List<String> names, long version) {
        return ("Without %s, every acknowledged commit that only they hold is lost. The other nodes have metadata version %d."
                        + " A worker that returns with such commits keeps them and their data files, and halts.")
                .formatted(String.join(", ", names), version);
    }
}
