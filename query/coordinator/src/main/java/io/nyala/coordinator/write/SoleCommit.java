package io.nyala.coordinator.write;

import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.object.CatalogObject;
import java.util.List;
import java.util.Optional;

/** The commit of one session's transaction as a catalog commit of its own. */
final class SoleCommit {
    private SoleCommit() {}

    /** Writes the buffered rows and sends the transaction. Returns nothing if it has no changes. */
    static Optional<CommitResult> commitTransaction(StatementContext context) {
        Session session = context.getSession();
        context.flushRows();
        CompactionReversal reversal = CompactionReversal.writeCopies(context);
        new KeyChecker(context).checkCommit(reversal::rebaseChanges);
        List<CatalogObject> derivedObjects = DerivedDataWait.listCreatedObjects(
                context.getTransaction().getPendingChanges().getChanges());
        Optional<CommitResult> result = session.sendCommit(reversal::rebaseChanges);
        result.ifPresent(commit -> DerivedDataWait.waitUntilBuilt(session, derivedObjects, commit.version()));
        return result;
    }
}
