package io.nyala.runtime.schedule;

import io.nyala.worker.exchange.FrameRelay;
import io.nyala.worker.proto.RelayGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;

/** Divides the senders of a wide exchange into the groups that share FrameRelays. */
public final class RelayGroups {
    /** With fewer senders or receivers, the saved messages do not pay for the delay of a second hop. */
    private static final int MIN_NODE_COUNT = 8;

    private RelayGroups() {}

    /** Returns the group of each sender of fragmentId that uses relays. The senders of one group have equal receivers. */
    public static Map<Participant, RelayGroup> assignGroups(Schedule schedule, int fragmentId) {
        List<Participant> senders = schedule.nodesByFragmentId().get(fragmentId);
        int consumerId = Objects.requireNonNull(schedule.consumerIds().get(fragmentId));
        if (Math.min(
                        senders.size(),
                        schedule.nodesByFragmentId().get(consumerId).size())
                < MIN_NODE_COUNT) {
            return Map.of();
        }
        RouteTable routes = schedule.routeTables().get(fragmentId);
        Map<Participant, RelayGroup> groups = new HashMap<>();
        int groupCount = 0;
        for (List<Participant> peers : routes == null ? List.of(senders) : groupByReceivers(senders, routes)) {
            for (List<Participant> members : peers.stream()
                    .gather(Gatherers.windowFixed(FrameRelay.getGroupSize(peers.size())))
                    .toList()) {
                RelayGroup group = RelayGroup.newBuilder()
                        .setGroupIndex(groupCount++)
                        .setSenderCount(members.size())
                        .build();
                members.forEach(member -> groups.put(member, group));
            }
        }
        return groups;
    }

    private static List<List<Participant>> groupByReceivers(List<Participant> senders, RouteTable routes) {
        Map<Set<Participant>, List<Participant>> sendersByReceivers = new LinkedHashMap<>();
        for (Participant sender : senders) {
            Set<Participant> receivers = routes.getRoutes(sender).keySet();
            if (receivers.size() >= MIN_NODE_COUNT) {
                sendersByReceivers
                        .computeIfAbsent(receivers, _ -> new ArrayList<>())
                        .add(sender);
            }
        }
        return sendersByReceivers.values().stream()
                .filter(peers -> peers.size() >= MIN_NODE_COUNT)
                .toList();
    }
}
