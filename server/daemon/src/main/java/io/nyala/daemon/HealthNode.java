package io.nyala.daemon;

import io.nyala.daemon.config.DaemonSetting;
import io.nyala.health.FailureDetectorConfig;
import io.nyala.health.HealthServer;
import io.nyala.health.MembershipView;
import java.security.SecureRandom;

/** The health service's process. */
final class HealthNode implements Node {
    private final HealthServer server;

    HealthNode(DaemonContext context) {
        FailureDetectorConfig config = FailureDetectorConfig.DEFAULT.withTimeouts(
                context.settings.getValue(DaemonSetting.SUSPECT_TIMEOUT),
                context.settings.getValue(DaemonSetting.PROBE_TIMEOUT));
        server = context.addResource(new HealthServer(context.transport, config, new SecureRandom()));
    }

    @Override
    public boolean isServing() {
        return true;
    }

    @Override
    public MembershipView getView() {
        return server.getView();
    }

    @Override
    public void addMetrics(Metrics metrics) {
        metrics.addTopicBytes(0, 0);
    }
}
