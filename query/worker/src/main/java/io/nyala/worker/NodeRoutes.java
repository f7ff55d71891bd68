package io.nyala.worker;

import io.nyala.plan.routing.KeyRange;
import io.nyala.plan.routing.KeyRoutes;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.proto.RoutedInput;
import io.nyala.worker.proto.RoutedOutput;
import io.nyala.worker.proto.RoutedReceiver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the peers of a node's streams. Those of an exchange that is routed by file bounds differ from node to node. */
record NodeRoutes(NodeAssignment assignment) {
    /** @param files the files that the senders scan together */
    record Input(int senderCount, FileTally files) {}

    /**
     * @param maxSenderCount the most streams that share the buffer of one of receivers
     * @param keyRoutes null unless the output is routed by file bounds
     */
    record Output(
            List<Endpoint> receivers,
            int maxSenderCount,
            @Nullable KeyRoutes keyRoutes) {}

    /** Returns the streams that this node receives from fragmentId. */
    Input getInput(int fragmentId) {
        RoutedInput input = assignment.routes().getInputsMap().get(fragmentId);
        return input == null
                ? new Input(
                        assignment.nodeCounts().get(fragmentId),
                        assignment.fileTallies().get(fragmentId))
                : new Input(input.getSenderCount(), new FileTally(input.getFileCount(), input.getFileDigest()));
    }

    Output getOutput(NodeAssignment.FragmentWork work) {
        RoutedOutput output =
                assignment.routes().getOutputsMap().get(work.fragment().id());
        if (output == null) {
            return new Output(
                    work.receivers(),
                    assignment.nodeCounts().get(work.fragment().id()),
                    null);
        }
        List<Endpoint> receivers = new ArrayList<>();
        List<List<KeyRange>> rangesByReceiver = new ArrayList<>();
        for (RoutedReceiver receiver : output.getReceiversList()) {
            List<KeyRange> ranges = new ArrayList<>();
            for (int index = 0; index < receiver.getBoundsCount(); index += 2) {
                ranges.add(new KeyRange(receiver.getBounds(index), receiver.getBounds(index + 1)));
            }
            receivers.add(Endpoint.of(receiver.getEndpoint()));
            rangesByReceiver.add(ranges);
        }
        return new Output(
                receivers, output.getMaxSenderCount(), new KeyRoutes(rangesByReceiver, output.getKeepsUnmatchedRows()));
    }
}
