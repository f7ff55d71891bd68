package io.nyala.coordinator.write;

import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.StatementScopes;
import io.nyala.coordinator.session.WritePath;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.KeySource;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import java.util.List;

/** The write path of a worker's sessions. */
public final class TransactionWriter implements WritePath {
    private final AppendBatcher batcher = new AppendBatcher();

    @Override
    public void appendRows(StatementContext context, InsertBuffer buffer) {
        StatementScopes scopes = context.getScopes();
        TableWriteRunner writer = new TableWriteRunner(context, buffer.getTable());
        writer.appendFiles(writer.writeBatches(scopes.createScope(scopes.getUnfencedSnapshot()), buffer.getBatches()));
    }

    @Override
    public void checkBufferedKeys(
            StatementContext context, SnapshotScope scope, InsertBuffer buffer, List<List<Object>> rows) {
        new KeyChecker(context).checkBufferedRows(scope, buffer, rows);
    }

    @Override
    public void checkAddedKeys(
            StatementContext context,
            MetadataSnapshot committedSnapshot,
            List<? extends Change> changes,
            KeySource source) {
        new KeyChecker(context).checkChanges(committedSnapshot, changes, source);
    }

    @Override
    public void commitChanges(StatementContext context) {
        batcher.commitTransaction(context);
    }
}
