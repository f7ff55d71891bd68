package io.nyala.coordinator.transaction;

import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.proto.ClientOrder;
import io.nyala.metadata.relation.Relation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Describes a session's commits to the catalog, so that none follows a conflicting write that the client made after its disconnect. */
public final class CommitClients {
    /** A short write of rows does not wait for a probe, and so assumes that its client stays this long. */
    private static final long ROW_WRITE_LEASE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Any other commit starts without a check if its client was connected this recently. */
    private static final long MAX_UNCHECKED_NANOS = Duration.ofMillis(100).toNanos();

    private final long sessionId = ThreadLocalRandom.current().nextLong();
    private final ClientChannel channel;
    private final Runnable cancellationCheck;

    public CommitClients(ClientChannel channel, Runnable cancellationCheck) {
        this.channel = channel;
        this.cancellationCheck = cancellationCheck;
    }

    /**
     * Throws if the request was delayed and its client has disconnected.
     *
     * @param rewrittenTableIds also has the tables in which a row change has found no row, and so has no change
     */
    CommitClient createClient(List<Change> changes, Set<Integer> rewrittenTableIds, MetadataSnapshot snapshot) {
        boolean writesOnlyRows = changes.stream()
                .allMatch(change -> change instanceof Change.AddFiles
                        || change instanceof Change.RecordImport
                        || change instanceof Change.Deletion
                        || change instanceof Change.OverwritePartitions);
        // The catalog counts barriers only from the start of the commit, and an earlier write may have changed nothing.
        if (System.nanoTime() - channel.getConnectedNanos()
                >= (writesOnlyRows ? ROW_WRITE_LEASE_NANOS : MAX_UNCHECKED_NANOS)) {
            channel.verifyPendingClose();
        }
        channel.verifyAfterDelay();
        Set<Long> sharedKeys = new HashSet<>();
        Set<Long> exclusiveKeys = new HashSet<>();
        rewrittenTableIds.forEach(tableId -> exclusiveKeys.add(getContentKey(tableId)));
        for (Change change : changes) {
            int targetId = ChangeTargets.getObjectId(change);
            findNewSchemaId(change).ifPresent(schemaId -> sharedKeys.add(getContentKey(schemaId)));
            switch (change) {
                case Change.AddFiles _ -> sharedKeys.add(getContentKey(targetId));
                case Change.RecordImport _ -> {}
                case Change.Deletion _, Change.OverwritePartitions _, Change.DropPartitions _ ->
                    exclusiveKeys.add(getContentKey(targetId));
                case Change.DropRelation _, Change.DropColumn _, Change.RenameRelation _, Change.RenameColumn _ ->
                    exclusiveKeys.addAll(List.of(getContentKey(targetId), getDefinitionKey(targetId)));
                case Change.DropSchema _ ->
                    Stream.concat(
                                    Stream.of(targetId),
                                    snapshot.getRelations().stream()
                                            .filter(relation -> relation.getSchemaId() == targetId)
                                            .map(Relation::getId))
                            .forEach(id -> exclusiveKeys.addAll(List.of(getContentKey(id), getDefinitionKey(id))));
                case Change.CreateSchema _,
                        Change.RenameSchema _,
                        Change.CreateTable _,
                        Change.CreateView _,
                        Change.UndropTable _,
                        Change.SetPrimaryKey _,
                        Change.SetExtension _,
                        Change.CreateObject _,
                        Change.ReplaceObject _,
                        Change.DropObject _,
                        Change.AddColumn _,
                        Change.AlterColumnType _,
                        Change.DropNotNull _,
                        Change.AccessChange _,
                        Change.SetFileAttributes _,
                        Change.ReplaceFiles _,
                        Change.Bookkeeping _,
                        Change.FingerprintedRequest _,
                        Operation _ -> exclusiveKeys.add(getDefinitionKey(targetId));
            }
        }
        // Such a commit removes only rows of its snapshot, which precedes a close that has not arrived yet.
        boolean hasLease = writesOnlyRows && (exclusiveKeys.isEmpty() || !channel.mayHaveDisconnected());
        return new CommitClient(
                ClientOrder.newBuilder()
                        .setSessionId(sessionId)
                        .addAllSharedKeys(sharedKeys)
                        .addAllExclusiveKeys(exclusiveKeys)
                        .build(),
                channel.getConnectedNanos() + (hasLease ? ROW_WRITE_LEASE_NANOS : 0),
                System.nanoTime() + (hasLease ? ROW_WRITE_LEASE_NANOS : 0),
                () -> CompletableFuture.runAsync(channel::verifyConnection, Thread::startVirtualThread),
                cancellationCheck);
    }

    /** Returns the schema to which change adds a relation. */
    private static OptionalInt findNewSchemaId(Change change) {
        return switch (change) {
            case Change.CreateTable create -> OptionalInt.of(create.schemaId());
            case Change.CreateView create -> OptionalInt.of(create.schemaId());
            case Change.UndropTable undrop -> OptionalInt.of(undrop.schemaId());
            case Change.RenameRelation rename -> OptionalInt.of(rename.newSchemaId());
            case Change.CreateSchema _,
                    Change.RenameSchema _,
                    Change.DropSchema _,
                    Change.DropRelation _,
                    Change.SetPrimaryKey _,
                    Change.SetExtension _,
                    Change.CreateObject _,
                    Change.ReplaceObject _,
                    Change.DropObject _,
                    Change.ColumnChange _,
                    Change.AccessChange _,
                    Change.FileChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> OptionalInt.empty();
        };
    }

    /** Stands for the rows of a table, or the relations of a schema. */
    private static long getContentKey(int objectId) {
        return 2L * objectId;
    }

    /** Stands for the name, definition, owner and privileges of an object. */
    private static long getDefinitionKey(int objectId) {
        return 2L * objectId + 1;
    }
}
