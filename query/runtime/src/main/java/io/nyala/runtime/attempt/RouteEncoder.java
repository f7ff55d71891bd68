package io.nyala.runtime.attempt;

import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.RouteTable;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.proto.EndpointSpec;
import io.nyala.worker.proto.RouteSpec;
import io.nyala.worker.proto.RoutedInput;
import io.nyala.worker.proto.RoutedOutput;
import io.nyala.worker.proto.RoutedReceiver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Describes to each participant its streams in one exchange that is routed by file bounds. */
final class RouteEncoder {
    private final int fragmentId;
    private final RouteTable table;
    private final Function<Participant, FileTally> tallyFinder;
    private final Map<Participant, FileTally> tallies = new HashMap<>();
    private final Map<Participant, EndpointSpec> endpoints = new HashMap<>();

    /** @param tallyFinder returns the files that a node scans in the sending fragment fragmentId */
    RouteEncoder(int fragmentId, RouteTable table, Function<Participant, FileTally> tallyFinder) {
        this.fragmentId = fragmentId;
        this.table = table;
        this.tallyFinder = tallyFinder;
    }

    void addRoutes(Participant node, RouteSpec.Builder routes) {
        if (node.getFragmentIds().contains(fragmentId)) {
            routes.putOutputs(fragmentId, encodeOutput(node));
        }
        routes.putInputs(fragmentId, encodeInput(table.getSenders(node)));
    }

    private RoutedOutput encodeOutput(Participant sender) {
        RoutedOutput.Builder output = RoutedOutput.newBuilder().setKeepsUnmatchedRows(table.keepsUnmatchedRows());
        table.getRoutes(sender).forEach((receiver, ranges) -> {
            RoutedReceiver.Builder spec = RoutedReceiver.newBuilder()
                    .setEndpoint(endpoints.computeIfAbsent(
                            receiver, _ -> Endpoint.of(receiver.getWorker()).toSpec()));
            ranges.forEach(range -> spec.addBounds(range.minimum()).addBounds(range.maximum()));
            output.addReceivers(spec)
                    .setMaxSenderCount(Math.max(
                            output.getMaxSenderCount(),
                            table.getSenders(receiver).size()));
        });
        return output.build();
    }

    private RoutedInput encodeInput(List<Participant> senders) {
        FileTally files = FileTally.EMPTY;
        for (Participant sender : senders) {
            files = files.add(tallies.computeIfAbsent(sender, tallyFinder));
        }
        return RoutedInput.newBuilder()
                .setSenderCount(senders.size())
                .setFileCount(files.fileCount())
                .setFileDigest(files.digest())
                .build();
    }
}
