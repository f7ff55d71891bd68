package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.FileLocks;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.editing.ExtensionEditor;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.epoch.Lineage;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.index.LabelIndex;
import io.nyala.metadata.undo.UndoLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The tagged sections that end a root from format version 2. A reader skips a section whose tag it does not know, and an
 * absent section leaves the default. Add new state here, and never change or reuse a tag.
 */
final class RootSections {
    private static final int FEATURE_LEVEL = 1;
    private static final int CLUSTER_EXTENSIONS = 2;
    private static final int OBJECT_EXTENSIONS = 3;
    private static final int LINEAGE = 4;
    private static final int MERGES = 5;
    private static final int IMPORTED_FILES = 6;
    private static final int FILE_LOCKS = 10;
    private static final int LOCK_WAITS = 11;
    private static final int UNDO_LOG = 12;
    private static final int LOCK_QUEUE = 13;
    private static final int LABEL_INDEX = 14;
    private static final int CATALOG_OBJECTS = 15;
    private static final int TEMPORARY_WRITES = 16;
    private static final int PRODUCER_SEQUENCES = 35;

    private RootSections() {}

    static Map<Integer, ByteString> encodeSections(MutableState state) {
        Map<Integer, ByteString> sections = new TreeMap<>(Map.of(
                FEATURE_LEVEL,
                encodeField(state.featureLevel),
                CLUSTER_EXTENSIONS,
                encodeField(state.clusterExtensions),
                OBJECT_EXTENSIONS,
                encodeField(collectObjectExtensions(state)),
                LINEAGE,
                state.lineage.encode(),
                MERGES,
                encodeField(state.merges),
                UNDO_LOG,
                state.undoLog.encode(),
                FILE_LOCKS,
                ChangeWriter.encodeChanges(state.fileLocks.locks()),
                LOCK_WAITS,
                ChangeWriter.encodeChanges(state.fileLocks.waits()),
                LOCK_QUEUE,
                ChangeWriter.encodeChanges(state.fileLocks.queue()),
                IMPORTED_FILES,
                encodeField(collectImportChunkIds(state))));
        sections.put(LABEL_INDEX, state.labelIndex.encode());
        sections.put(
                CATALOG_OBJECTS,
                encodeField(state.definitions.objects.getObjectsById().values()));
        sections.put(PRODUCER_SEQUENCES, encodeField(state.producerSequences));
        if (!state.temporaryWriteIds.isEmpty()) {
            sections.put(TEMPORARY_WRITES, encodeField(List.copyOf(state.temporaryWriteIds)));
        }
        return sections;
    }

    static void decodeSection(int tag, ByteString section, MutableState state, Map<BlobId, Blob> blobs) {
        BinaryReader in = new BinaryReader(section);
        FileLocks locks = state.fileLocks;
        switch (tag) {
            case FEATURE_LEVEL -> new ExtensionEditor(state).raiseFeatureLevel(in.readInt());
            case CLUSTER_EXTENSIONS -> state.clusterExtensions = in.readExtensions();
            case OBJECT_EXTENSIONS ->
                in.readMap(in::readInt, in::readExtensions)
                        .forEach((objectId, extensions) -> restoreExtensions(state, objectId, extensions));
            case LINEAGE -> state.lineage = Lineage.decode(section);
            case MERGES -> state.merges = TreePMap.from(in.readMap(in::readLong, () -> in.readList(in::readMerge)));
            case IMPORTED_FILES ->
                state.importedFiles = TreePMap.from(in.readMap(
                        in::readInt,
                        () -> new ImportedFiles(in.readList(() -> Blob.requireBlob(blobs, in.readBlobId())))));
            case FILE_LOCKS ->
                state.fileLocks =
                        new FileLocks(decodeChanges(section, Change.LockFiles.class), locks.waits(), locks.queue());
            case LOCK_WAITS ->
                state.fileLocks =
                        new FileLocks(locks.locks(), decodeChanges(section, Change.AwaitLock.class), locks.queue());
            case LOCK_QUEUE ->
                state.fileLocks =
                        new FileLocks(locks.locks(), locks.waits(), decodeChanges(section, Change.LockFiles.class));
            case UNDO_LOG -> state.undoLog = UndoLog.decode(in, blobs);
            case PRODUCER_SEQUENCES ->
                state.producerSequences = TreePMap.from(in.readMap(in::readString, in::readLong));
            case TEMPORARY_WRITES -> state.temporaryWriteIds = TreePSet.from(in.readList(in::readLong));
            case LABEL_INDEX -> state.labelIndex = LabelIndex.decode(in, blobs);
            case CATALOG_OBJECTS ->
                in.readList(in::readCatalogObject)
                        .forEach(object -> state.definitions.objects = state.definitions.objects.withObject(object));
            default -> {}
        }
    }

    private static Map<Integer, List<BlobId>> collectImportChunkIds(MutableState state) {
        Map<Integer, List<BlobId>> idsByTableId = new TreeMap<>();
        state.importedFiles.forEach((tableId, files) -> idsByTableId.put(
                tableId, files.chunks().stream().map(Blob::getId).toList()));
        return idsByTableId;
    }

    /** Covers roles and views. The extensions of a table are in its definition blob. */
    private static Map<Integer, Extensions> collectObjectExtensions(MutableState state) {
        Map<Integer, Extensions> extensionsByObjectId = new TreeMap<>();
        state.definitions.roles.forEach((roleId, role) -> extensionsByObjectId.put(roleId, role.extensions()));
        state.definitions.views.forEach((viewId, view) -> extensionsByObjectId.put(viewId, view.getExtensions()));
        extensionsByObjectId.values().removeIf(Extensions::isEmpty);
        return extensionsByObjectId;
    }

    private static void restoreExtensions(MutableState state, int objectId, Extensions extensions) {
        ExtensionEditor editor = new ExtensionEditor(state);
        extensions
                .valuesByTag()
                .forEach((tag, value) -> editor.setExtension(new Change.SetExtension(objectId, tag, value, null)));
    }

    private static <T extends Change> List<T> decodeChanges(ByteString section, Class<T> type) {
        return ChangeReader.decodeChanges(section).stream().map(type::cast).toList();
    }

    private static ByteString encodeField(Object field) {
        return new BinaryWriter().writeFields(field).toBytes();
    }
}
