package io.nyala.runtime.schedule;

import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.plan.routing.BoundsRouting;
import io.nyala.plan.routing.BoundsRouting.FileRanges;
import io.nyala.plan.routing.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The streams of one exchange that is routed by file bounds. Two nodes have one only if their key ranges intersect. */
public final class RouteTable {
    private record NodeRange(Participant node, KeyRange range) {}

    private final Map<Participant, SequencedMap<Participant, List<KeyRange>>> routesBySender = new HashMap<>();
    private final Map<Participant, List<Participant>> sendersByReceiver = new HashMap<>();

    private final boolean keepsUnmatchedRows;

    RouteTable(BoundsRouting routing, List<Participant> senders, List<Participant> receivers) {
        keepsUnmatchedRows = routing.keepsUnmatchedRows();
        senders.forEach(sender -> routesBySender.put(sender, new LinkedHashMap<>()));
        connectRanges(listRanges(routing.senderFiles(), senders), listRanges(routing.receiverFiles(), receivers));
        for (int index = 0; index < senders.size(); index++) {
            Participant sender = senders.get(index);
            SequencedMap<Participant, List<KeyRange>> routes = getRoutes(sender);
            if (routes.isEmpty() || keepsUnmatchedRows) {
                // Any node can emit an unmatched row. The first receiver gets them, so it differs among the senders.
                List<Participant> candidates = routes.isEmpty() ? receivers : List.copyOf(routes.keySet());
                Participant first = receivers.contains(sender) ? sender : candidates.get(index % candidates.size());
                routes.putFirst(first, routes.getOrDefault(first, List.of()));
            }
            for (Participant receiver : routes.keySet()) {
                sendersByReceiver
                        .computeIfAbsent(receiver, _ -> new ArrayList<>())
                        .add(sender);
            }
        }
    }

    /** Returns at least one receiver of sender, each with the ascending and disjoint ranges that it needs from it. */
    public SequencedMap<Participant, List<KeyRange>> getRoutes(Participant sender) {
        return Objects.requireNonNull(routesBySender.get(sender));
    }

    public List<Participant> getSenders(Participant receiver) {
        return sendersByReceiver.getOrDefault(receiver, List.of());
    }

    public boolean keepsUnmatchedRows() {
        return keepsUnmatchedRows;
    }

    /** Finds the intersecting pairs of two lists that ascend by minimum, in time proportional to their number. */
    private void connectRanges(List<NodeRange> sent, List<NodeRange> received) {
        int sentIndex = 0;
        int receivedIndex = 0;
        while (sentIndex < sent.size() && receivedIndex < received.size()) {
            NodeRange sender = sent.get(sentIndex);
            NodeRange receiver = received.get(receivedIndex);
            if (sender.range.minimum() <= receiver.range.minimum()) {
                listStartingWithin(sender.range, received, receivedIndex).forEach(other -> addRoute(sender, other));
                sentIndex++;
            } else {
                listStartingWithin(receiver.range, sent, sentIndex).forEach(other -> addRoute(other, receiver));
                receivedIndex++;
            }
        }
        routesBySender.values().forEach(routes -> routes.replaceAll((_, ranges) -> KeyRange.mergeRanges(ranges)));
    }

    private void addRoute(NodeRange sender, NodeRange receiver) {
        getRoutes(sender.node)
                .computeIfAbsent(receiver.node, _ -> new ArrayList<>(2))
                .add(receiver.range);
    }

    private static List<NodeRange> listStartingWithin(KeyRange range, List<NodeRange> others, int firstIndex) {
        int endIndex = firstIndex;
        while (endIndex < others.size() && others.get(endIndex).range.minimum() <= range.maximum()) {
            endIndex++;
        }
        return others.subList(firstIndex, endIndex);
    }

    /** @param files null if each node may have any key */
    private static List<NodeRange> listRanges(@Nullable FileRanges files, List<Participant> nodes) {
        List<NodeRange> nodeRanges = new ArrayList<>();
        for (Participant node : nodes) {
            for (KeyRange range : files == null ? List.of(KeyRange.ALL) : mergeFileRanges(files, node)) {
                nodeRanges.add(new NodeRange(node, range));
            }
        }
        nodeRanges.sort(Comparator.comparingLong(entry -> entry.range.minimum()));
        return nodeRanges;
    }

    private static List<KeyRange> mergeFileRanges(FileRanges files, Participant node) {
        List<KeyRange> ranges = new ArrayList<>();
        for (FileCursor file = node.filesByScanId
                        .getOrDefault(files.scanId(), ScanSet.EMPTY)
                        .openCursor();
                file.advance(); ) {
            KeyRange range = files.rangesByFileId().get(file.getFileId());
            if (range != null) {
                ranges.add(range);
            }
        }
        return KeyRange.mergeRanges(ranges);
    }
}
