package io.nyala.execution.cache;

import com.google.protobuf.ByteString;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.ScanFile;
import io.nyala.plan.PlanNode;
import io.nyala.vector.codec.ValueCodec;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a key of the QueryCache: the SHA-256 digest of a sequence of self-delimiting values. */
public final class CacheKeyBuilder {
    /** Cloning it is much faster than a lookup among the security providers. */
    private static final MessageDigest DIGEST_PROTOTYPE = createDigest();

    private final List<Object> values = new ArrayList<>();
    private PlanNode.@Nullable TableScan lastScan;
    private @Nullable ColumnMapping lastMapping;
    private List<@Nullable String> lastNames = new ArrayList<>();

    /** @param value a value that ValueCodec encodes, such as a String, a Long or a ByteString */
    public CacheKeyBuilder addValue(Object value) {
        values.add(value);
        return this;
    }

    /**
     * Adds all that determines the rows that scan reads from file. The id alone would not: a catalog that has been
     * recovered from an old state may issue an id again.
     */
    public CacheKeyBuilder addFile(PlanNode.TableScan scan, ScanFile file, ColumnMapping mapping) {
        if (file instanceof FilePart) {
            throw new IllegalArgumentException(
                    "a cache key needs a whole file, not a FilePart of file " + file.fileId());
        }
        DataFile data = file.getDataFile();
        values.add(List.of(
                data.fileId(), data.sizeBytes(), data.rowCount(), (long) data.checksum(), data.partitionValues()));
        if (file instanceof JoinedFile joined) {
            values.add(joined.partners().stream()
                    .map(partner -> List.of(partner.fileId(), partner.fingerprint()))
                    .toList());
        }
        if (data.isExternal()) {
            values.add(data.externalSource());
        }
        DeletionVector vector = file.deletionVector();
        if (vector != null) {
            values.add(List.of(vector.contentId(), (long) vector.file().checksum(), (long) vector.offset()));
        }
        boolean isMappingRepeated = scan == lastScan && mapping == lastMapping;
        List<@Nullable String> names = isMappingRepeated ? lastNames : listStoredNames(scan, mapping);
        values.add(names.equals(lastNames) ? true : names);
        lastScan = scan;
        lastMapping = mapping;
        lastNames = names;
        return this;
    }

    public ByteString buildKey() {
        try {
            return ByteString.copyFrom(((MessageDigest) DIGEST_PROTOTYPE.clone())
                    .digest(ValueCodec.encodeValue(values).toByteArray()));
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<@Nullable String> listStoredNames(PlanNode.TableScan scan, ColumnMapping mapping) {
        List<@Nullable String> names = new ArrayList<>();
        for (int columnId : scan.listTableColumnIds()) {
            names.add(mapping.findName(columnId));
            names.add(mapping.findReadOptions(columnId));
        }
        return names;
    }
}
