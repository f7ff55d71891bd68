package io.nyala.daemon.session;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.InternalChannel;
import io.nyala.coordinator.client.Portal;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.client.SessionProvider;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A session inside the worker's process, with the privileges of a role. It reads stale metadata rather than fail. */
public final class LocalSession implements AutoCloseable {
    private final ClientSession session;

    public LocalSession(SessionProvider provider, String userName) {
        session = provider.openSession(userName, Map.of("allow_stale_reads", "on"), new InternalChannel());
    }

    /** Runs a query whose parameters are text, and returns the boxed values of each row by column name. */
    public List<Map<String, Object>> queryRows(String sql, String... parameters) {
        session.prepareStatement("", sql, Collections.nCopies(parameters.length, DataType.TEXT));
        session.bindPortal("", "", List.of((Object[]) parameters), ResultFormats.TEXT);
        Portal portal = session.getPortal("");
        List<ResultColumn> columns = portal.describeColumns().orElseThrow();
        List<DataType> types = ResultColumn.getTypes(columns);
        List<Map<String, Object>> rows = new ArrayList<>();
        portal.execute(Long.MAX_VALUE, batch -> {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                List<Object> values = batch.getRow(types, rowIndex);
                Map<String, Object> row = new LinkedHashMap<>();
                columns.forEach(column -> row.put(column.name(), values.get(row.size())));
                rows.add(row);
            }
        });
        session.commitImplicitTransaction();
        return rows;
    }

    /** Runs one statement, and discards its rows. */
    public void executeStatement(String sql) {
        session.openScript(sql).forEach(portal -> portal.execute(Long.MAX_VALUE, _ -> {}));
        session.commitImplicitTransaction();
    }

    /** Fails the running statement and all later ones. Any thread may call it. */
    public void cancelSession(NyalaException reason) {
        session.cancelSession(reason);
    }

    @Override
    public void close() {
        session.close();
    }
}
