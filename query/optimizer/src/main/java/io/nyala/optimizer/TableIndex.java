package io.nyala.optimizer;

import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.FlatVector;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Finds the rows of a table that may have given values in one column. */
public interface TableIndex {
    int MAX_KEY_COUNT = 10_000;

    /**
     * The files of one manifest that may have a key, by their indexes.
     *
     * @param uncoveredFiles those of which any row may have one
     * @param blocksByFile for others, the blocks of SystemColumns.BLOCK_ROW_COUNT rows that may
     */
    record Candidates(BitSet uncoveredFiles, Map<Integer, BitSet> blocksByFile) {
        public static final Candidates NONE = new Candidates(new BitSet(), Map.of());

        public static Candidates ofAllFiles(Manifest manifest) {
            BitSet files = new BitSet();
            files.set(0, manifest.getFileCount());
            return new Candidates(files, Map.of());
        }

        public boolean isEmpty() {
            return uncoveredFiles.isEmpty() && blocksByFile.isEmpty();
        }
    }

    /** Blocks. Returns one entry for each of manifests. A failure only makes files uncovered. */
    List<Candidates> findCandidates(TableMetadata table, List<Manifest> manifests, FlatVector keys);
}
