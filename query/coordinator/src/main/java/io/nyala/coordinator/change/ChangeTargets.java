package io.nyala.coordinator.change;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;

/** Finds the object that a change of a transaction applies to. */
public final class ChangeTargets {
    private ChangeTargets() {}

    /** Returns the id of a relation, schema, role or catalog object, or 0 if change applies to no single object. */
    public static int getObjectId(Change change) {
        return change instanceof Operation.SetStatistics set
                ? set.tableId()
                : getRequestTarget((Change.Request) change);
    }

    private static int getRequestTarget(Change.Request request) {
        return switch (request) {
            case Change.CreateTable change -> change.tableId();
            case Change.UndropTable change -> change.tableId();
            case Change.AddColumn change -> change.tableId();
            case Change.DropColumn change -> change.tableId();
            case Change.RenameColumn change -> change.tableId();
            case Change.AlterColumnType change -> change.tableId();
            case Change.SetPrimaryKey change -> change.tableId();
            case Change.DropNotNull change -> change.tableId();
            case Change.AddFiles change -> change.tableId();
            case Change.OverwritePartitions change -> change.tableId();
            case Change.DropPartitions change -> change.tableId();
            case Change.SetFileAttributes change -> change.tableId();
            case Change.Deletion change -> change.tableId();
            case Change.LockFiles change -> change.tableId();
            case Change.ReplaceFiles change -> change.tableId();
            case Change.RecordLabel change -> change.tableId();
            case Change.RecordImport change -> change.tableId();
            case Change.CreateView change -> change.viewId();
            case Change.DropRelation change -> change.relationId();
            case Change.RenameRelation change -> change.relationId();
            case Change.SetOwner change -> change.objectId();
            case Change.SetPrivileges change -> change.objectId();
            // The cluster holds the comment on a schema or role under the complement of its id.
            case Change.SetExtension change
            when change.objectId() == Change.SetExtension.CLUSTER_ID && change.tag() < 0 -> ~change.tag();
            case Change.SetExtension change -> change.objectId();
            case Change.CreateSchema change -> change.schemaId();
            case Change.RenameSchema change -> change.schemaId();
            case Change.DropSchema change -> change.schemaId();
            case Change.CreateObject change -> change.object().id();
            case Change.ReplaceObject change -> change.object().id();
            case Change.DropObject change -> change.objectId();
            case Change.CreateRole change -> change.role().id();
            case Change.AlterRole change -> change.role().id();
            case Change.DropRole change -> change.roleId();
            case Change.SetMembership change -> change.memberId();
            case Change.Verify _,
                    Change.SplitReplicaSet _,
                    Change.VerifyReplicas _,
                    Change.QueueLock _,
                    Change.AwaitLock _,
                    Change.RecordTime _,
                    Change.RecordSequence _,
                    Change.UpdateReplicaSet _,
                    Change.SetWorkerLifecycle _ -> 0;
        };
    }
}
