package io.nyala.catalog.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.state.DefinitionSizes;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Keeps commits out of the log that would leave more metadata than every node can apply, checkpoint and transfer. A replay
 * must decide each entry as before, so these checks cannot be part of applying it. Only growth is refused. Thread-safe.
 */
final class MetadataBudget {
    static final int MAX_TABLE_DEFINITION_BYTES = 8 << 20;

    /** A manifest holds the values of up to 2,048 files. */
    static final int MAX_PARTITION_VALUE_BYTES = 8 << 10;

    /** Half of the limit of one message, which leaves the rest of a root to the file lists and the undo log. */
    private static final long MAX_LIMIT_BYTES = 128 << 20;

    /** A node holds the definitions once as objects, and up to three more times while it writes or sends a root. */
    private static final int HEAP_DIVISOR = 16;

    /** The audit record of one statement fits. */
    private static final int MAX_EXEMPT_AUDIT_BYTES = 8 << 10;

    private final Supplier<MetadataState> stateSource;

    /** The growth of the commits that have passed and are not applied yet. */
    private final AtomicLong reservedBytes = new AtomicLong();

    @GuardedBy("this")
    private SoftReference<Measurement> lastMeasurement = new SoftReference<>(null);

    private record Measurement(MetadataState state, long rootBytes) {}

    MetadataBudget(Supplier<MetadataState> stateSource) {
        this.stateSource = stateSource;
    }

    /**
     * Applies the DDL of request on trial. Run the result once the request has been applied or has failed.
     *
     * @param minHeapBytes the smallest heap of any node
     * @throws NyalaException with PROGRAM_LIMIT_EXCEEDED if request must not be appended
     */
    Runnable reserveBytes(CommitRequest request, List<Change> changes, long minHeapBytes) {
        MetadataState base = stateSource.get();
        if (request.getCommitId() != 0
                && base.findCommitVersion(request.getCommitId(), request.getSenderVersion())
                        .isPresent()) {
            return () -> {};
        }

        changes.forEach(MetadataBudget::checkPartitionValues);
        if (changes.stream().noneMatch(MetadataBudget::writesDefinition)) {
            return () -> {};
        }
        long limitBytes = Math.min(MAX_LIMIT_BYTES, minHeapBytes / HEAP_DIVISOR);
        long growthBytes = Math.max(0, measureGrowth(base, changes, limitBytes));
        // The order counts a commit that is applied meanwhile twice, and never not at all.
        long totalBytes = reservedBytes.addAndGet(growthBytes) + measureRoot();
        Runnable reservation = () -> reservedBytes.addAndGet(-growthBytes);
        if (growthBytes > 0 && totalBytes > limitBytes) {
            reservation.run();
            throw createError(
                            "the views, roles, grants and tables of the cluster would take %d bytes of metadata, but the limit is %d"
                                    .formatted(totalBytes, limitBytes))
                    .withHint(
                            "Drop large or unused views. The limit is 1/%d of the smallest heap of any worker and of the catalog, and at most %d MiB."
                                    .formatted(HEAP_DIVISOR, MAX_LIMIT_BYTES >> 20));
        }
        return reservation;
    }

    private synchronized long measureRoot() {
        Measurement last = lastMeasurement.get();
        MetadataState state = stateSource.get();
        long rootBytes = last == null
                ? DefinitionSizes.measureRootGrowth(MetadataState.INITIAL, state)
                : last.rootBytes + DefinitionSizes.measureRootGrowth(last.state, state);
        lastMeasurement = new SoftReference<>(new Measurement(state, rootBytes));
        return rootBytes;
    }

    /** Returns 0 for changes that are invalid, which their commit rejects with the real cause. */
    private static long measureGrowth(MetadataState base, List<Change> changes, long limitBytes) {
        MetadataEditor editor = new MetadataEditor(base);
        long checkedCreatedBytes = Blob.getThreadCreatedBytes();
        for (Change change : changes) {
            try {
                editor.applyChange(change);
            } catch (RuntimeException _) {
                return 0;
            }
            // Otherwise the trial itself could exhaust the heap.
            if (Blob.getThreadCreatedBytes() - checkedCreatedBytes > limitBytes) {
                checkedCreatedBytes = Blob.getThreadCreatedBytes();
                checkTables(base, editor.getState(), limitBytes);
            }
        }
        checkTables(base, editor.getState(), limitBytes);
        long growthBytes = DefinitionSizes.measureRootGrowth(base, editor.getState());
        long auditBytes = changes.stream()
                .mapToLong(change -> change instanceof Change.CreateObject(CatalogObject object)
                                && object.kind() == ObjectKind.AUDIT_RECORDS
                        ? DefinitionSizes.measureObject(object)
                        : 0)
                .sum();
        // A drop must pass at the limit, although its audit record may be larger than what it frees.
        return growthBytes <= Math.min(auditBytes, MAX_EXEMPT_AUDIT_BYTES) ? 0 : growthBytes;
    }

    private static void checkTables(MetadataState base, MetadataState state, long limitBytes) {
        List<DefinitionSizes.TableChange> tables = DefinitionSizes.listTableChanges(base, state);
        for (DefinitionSizes.TableChange table : tables) {
            if (table.newBytes() > Math.max(MAX_TABLE_DEFINITION_BYTES, table.oldBytes())) {
                throw createError(
                        "the columns and comments of table \"%s\" would take %d bytes of metadata, but the limit is %d"
                                .formatted(table.tableName(), table.newBytes(), MAX_TABLE_DEFINITION_BYTES));
            }
        }
        LongSummaryStatistics sizes =
                tables.stream().mapToLong(DefinitionSizes.TableChange::newBytes).summaryStatistics();
        if (sizes.getCount() > 1 && sizes.getSum() > limitBytes) {
            throw createError(
                            "the transaction changes %d tables whose columns and comments take more than %d bytes of metadata"
                                    .formatted(sizes.getCount(), limitBytes))
                    .withHint("Change fewer tables in one transaction.");
        }
    }

    /** Compaction may rewrite files that an earlier release has accepted. */
    private static void checkPartitionValues(Change change) {
        for (NewFile file : change instanceof Change.ReplaceFiles ? List.<NewFile>of() : change.listNewFiles()) {
            int sizeBytes = file.partitionValues().stream().allMatch(Long.class::isInstance)
                    ? 0
                    : new BinaryWriter()
                            .writeValue(file.partitionValues())
                            .toBytes()
                            .size();
            if (sizeBytes > MAX_PARTITION_VALUE_BYTES) {
                throw createError("the key values of a partition take %d bytes, but the limit is %d"
                        .formatted(sizeBytes, MAX_PARTITION_VALUE_BYTES));
            }
        }
    }

    private static boolean writesDefinition(Change change) {
        return switch (change) {
            case Change.CreateSchema _,
                    Change.CreateTable _,
                    Change.CreateView _,
                    Change.CreateObject _,
                    Change.ReplaceObject _,
                    Change.ColumnChange _,
                    Change.SetPrimaryKey _,
                    Change.SetExtension _,
                    Change.CreateRole _,
                    Change.AlterRole _,
                    Change.SetMembership _,
                    Change.SetPrivileges _ -> true;
            case Change.RenameSchema _,
                    Change.DropSchema _,
                    Change.DropRelation _,
                    Change.UndropTable _,
                    Change.RenameRelation _,
                    Change.DropObject _,
                    Change.SetOwner _,
                    Change.DropRole _,
                    Change.FileChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> false;
        };
    }

    private static NyalaException createError(String message) {
        return new NyalaException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
    }
}
