package io.nyala.catalog;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.proto.RecoveryResponse;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An operator's access to a catalog that waits for nodes. */
public record CatalogRecovery(RpcTransport transport, List<NodeAddress> catalogAddresses) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** Returns the combined answer of the reachable replicas, and throws unless they are a majority. An empty request changes nothing. */
    public RecoveryResponse sendRequest(RecoveryRequest request) {
        List<CompletableFuture<Optional<RecoveryResponse>>> replies = catalogAddresses.stream()
                .map(address -> transport
                        .getConnection(address, Lane.CONTROL)
                        .request(MetadataMessages.RECOVER, request, RecoveryResponse.parser(), REQUEST_TIMEOUT)
                        .handle((response, _) -> Optional.ofNullable(response)))
                .toList();
        List<RecoveryResponse> responses =
                replies.stream().flatMap(reply -> reply.join().stream()).toList();
        if (responses.size() <= catalogAddresses.size() / 2) {
            throw new NyalaException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "only %d of the catalog replicas %s answer, and a majority must run"
                                    .formatted(responses.size(), catalogAddresses))
                    .withHint("A replica whose disk is lost can start with an empty data directory.");
        }
        List<RecoveryStatus> statuses =
                responses.stream().map(RecoveryResponse::getStatus).toList();
        return RecoveryResponse.newBuilder()
                .setServing(responses.stream().anyMatch(RecoveryResponse::getServing))
                .setVersion(responses.stream()
                        .mapToLong(RecoveryResponse::getVersion)
                        .max()
                        .orElseThrow())
                .addAllAwaitedWitnessNames(
                        mergeNames(responses.stream().map(RecoveryResponse::getAwaitedWitnessNamesList)))
                .setOverrideObstacle(responses.stream()
                        .map(RecoveryResponse::getOverrideObstacle)
                        .max(String::compareTo)
                        .orElseThrow())
                .setStatus(RecoveryStatus.newBuilder()
                        .addAllAwaitedNames(mergeNames(statuses.stream().map(RecoveryStatus::getAwaitedNamesList)))
                        .addAllForkedNames(mergeNames(statuses.stream().map(RecoveryStatus::getForkedNamesList)))
                        .setLaterFilesMissing(statuses.stream().anyMatch(RecoveryStatus::getLaterFilesMissing))
                        .setReason(statuses.stream()
                                .map(RecoveryStatus::getReason)
                                .max(String::compareTo)
                                .orElseThrow()))
                .build();
    }

    private static List<String> mergeNames(Stream<? extends List<String>> nameLists) {
        return nameLists.flatMap(List::stream).distinct().toList();
    }
}
