package io.nyala.coordinator.write;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.share.ShareOwner;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.InternalChannel;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.ProtocolSession;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.access.Role;
import io.nyala.parser.ast.Statement;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lets a worker write tables by itself, with the administrator's privileges, and without the limits of that role or its group. */
public final class MaintenanceTransaction {
    private MaintenanceTransaction() {}

    static ProtocolSession openSession(SessionServices services, Role role, ClientChannel channel) {
        Function<Statement, Command> commandFactory = _ -> {
            throw new IllegalStateException("a maintenance transaction runs no SQL");
        };
        return new ProtocolSession(services, commandFactory, role, Map.of(), channel);
    }

    /** Commits what statement adds to its context. */
    public static void runStatement(SessionServices services, Consumer<StatementContext> statement) {
        Role administrator = services.metadata()
                .getSnapshot()
                .findRole(Role.ADMINISTRATOR_ID)
                .orElseThrow();
        try (ProtocolSession client = openSession(services, administrator, new InternalChannel())) {
            StatementContext context = new StatementContext(client.getSession(), "", Parameters.NONE);
            try {
                context.getTrackedQuery().updateInfo(info -> info.setRoleId(ShareOwner.SYSTEM.roleId()));
                statement.accept(context);
                client.getSession().commitTransaction(context);
            } finally {
                context.finishStatement(null);
            }
        }
    }
}
