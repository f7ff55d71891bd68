package io.nyala.coordinator;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.SessionProvider;
import io.nyala.coordinator.derived.DerivedDataService;
import io.nyala.coordinator.security.AuditLog;
import io.nyala.coordinator.session.ProtocolSession;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.statement.Commands;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.write.TransactionWriter;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.health.MembershipService;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.admission.WorkerMemory;
import io.nyala.runtime.attempt.QueryRunner;
import io.nyala.runtime.cache.PreparedPlans;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.setting.RoleSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.storage.FileStore;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens the sessions of the clients of one worker. */
public final class Coordinator implements SessionProvider {
    /** The driver of nyala sql always sends the zone of its machine, which the user has not chosen over that of the role. */
    public static final String SHELL_APPLICATION_NAME = "nyala sql";

    private final SessionServices services;

    /** Registers the worker's handlers for queries and their history with transport. */
    public Coordinator(
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            FileStore fileStore,
            ExecutionEngine engine,
            ExecutionConfig executionConfig,
            Path spoolDirectory,
            DiskLimit spoolLimit,
            @Nullable ExternalFiles externalFiles) {
        WorkerMemory memory = WorkerMemory.createQuotas(engine.getMemoryPool());
        services = new SessionServices(
                metadata,
                membership,
                fileStore,
                new QueryRunner(
                        transport,
                        membership,
                        metadata,
                        engine,
                        memory,
                        fileStore,
                        new SpoolDirectory(spoolDirectory, memory.results(), spoolLimit)),
                new PreparedPlans(),
                new DerivedDataService(
                        new DerivedDataService.Environment(transport, membership, metadata, fileStore, engine)),
                new QueryHistory(transport, membership),
                new TransactionWriter(),
                new AuditLog(),
                memory,
                executionConfig.queryMemoryLimitBytes(),
                externalFiles);
    }

    public SessionServices getServices() {
        return services;
    }

    public QueryRunner getQueryRunner() {
        return services.runner();
    }

    public long getReusedPlanCount() {
        return services.preparedPlans().getReuseCount();
    }

    public long getReusedTemplateCount() {
        return services.preparedPlans().getTemplates().getReuseCount();
    }

    public WorkerMemory getMemory() {
        return services.memory();
    }

    public QueryHistory getQueryHistory() {
        return services.history();
    }

    @Override
    public ClientSession openSession(String userName, Map<String, String> startupParameters, ClientChannel channel) {
        Map<String, String> startupSettings = new LinkedHashMap<>(startupParameters);
        String databaseName = startupSettings.remove("database");
        if (databaseName != null
                && !List.of("", userName, CatalogView.DATABASE_NAME).contains(databaseName)) {
            throw new NyalaException(SqlState.INVALID_CATALOG_NAME, "database \"" + databaseName + "\" does not exist")
                    .withHint("A cluster has one database, named \"" + CatalogView.DATABASE_NAME + "\".");
        }
        Role role = services.metadata()
                .getSnapshot()
                .findRole(userName)
                .orElseThrow(() -> new NyalaException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "role \"" + userName + "\" does not exist"));
        Map<String, String> settings = new LinkedHashMap<>(RoleSettings.getValues(role));
        Map<String, String> clientSettings = new LinkedHashMap<>(startupSettings);
        String zoneName = Setting.TIME_ZONE.getSqlName();
        if (SHELL_APPLICATION_NAME.equals(startupSettings.get("application_name")) && settings.containsKey(zoneName)) {
            clientSettings.remove(zoneName);
        }
        clientSettings.keySet().forEach(settings::remove);
        settings.putAll(clientSettings);
        return new ProtocolSession(services, Commands::createCommand, role, settings, channel);
    }
}
