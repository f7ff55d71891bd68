package io.nyala.daemon;

import io.nyala.daemon.config.Setting;
import io.nyala.daemon.config.Settings;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.health.MembershipView;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import java.nio.file.Path;
import java.util.Map;

/** A worker's process. */
final class WorkerNode implements Node {
    private final RpcTransport transport;
    private final MembershipClient membership;

    WorkerNode(NodeContext context) {
        Settings settings = context.settings;
        transport = context.transport;
        Path dataDirectory = context.openDataDirectory();
        String rack = settings.findValue(Setting.RACK)
                .orElse(transport.getLocalAddress().host());
        membership = context.startMembership(
                MembershipConfig.forWorker(settings.getValue(Setting.HEALTH_ADDRESS), rack), dataDirectory);
        membership.joinCluster();
    }

    @Override
    public boolean isServing() {
        return true;
    }

    @Override
    public MembershipView getView() {
        return membership.getView();
    }

    @Override
    public void addHealthFields(Map<String, Object> fields) {
        fields.put("health_service_reachable", membership.isServiceConnected());
    }

    @Override
    public void addMetrics(Metrics metrics) {
        metrics.addTopicBytes(Topic.MEMBERSHIP.getReceivedBytes(transport), Topic.METADATA.getReceivedBytes(transport));
    }
}
