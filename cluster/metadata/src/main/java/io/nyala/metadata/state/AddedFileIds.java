package io.nyala.metadata.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.manifest.PackedManifest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The files that one or more commits add. A deletion record may be held for long, so this keeps no state reachable. The ids are
 * collected on first use, since most workers hold no file of a given write.
 */
final class AddedFileIds implements LongPredicate {
    @GuardedBy("this")
    private final List<Blob> manifests = new ArrayList<>();

    @GuardedBy("this")
    private @Nullable LongSet fileIds;

    synchronized void addManifests(List<Blob> addedManifests) {
        manifests.addAll(addedManifests);
    }

    @Override
    public synchronized boolean test(long fileId) {
        if (fileIds == null) {
            fileIds = new LongOpenHashSet();
            for (Blob blob : manifests) {
                Manifest manifest = new PackedManifest(blob);
                for (int index = 0; index < manifest.getFileCount(); index++) {
                    fileIds.add(manifest.getFileId(index));
                    fileIds.add(manifest.getContentId(index));
                }
                for (DeletionVector.VectorFile file : manifest.listVectorFiles()) {
                    fileIds.add(file.fileId());
                }
            }
        }
        return fileIds.contains(fileId);
    }
}
