package io.nyala.coordinator.index;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;

/** @param missingOrdinals the sources of manifest that a lookup does not search. Never modified */
record Coverage(ManifestSources manifest, BitSet missingOrdinals) {
    static Coverage computeCoverage(ManifestSources manifest, List<Run> runs) {
        BitSet ordinals = manifest.sources.findCommonOrdinals(
                runs.stream().map(Run::sources).toList());
        ordinals.flip(0, manifest.sources.getCount());
        return new Coverage(manifest, ordinals);
    }

    ByteString encodeUncoveredFiles() {
        BitSet files = new BitSet();
        missingOrdinals.stream().map(manifest::getFileIndex).forEach(files::set);
        return ByteString.copyFrom(files.toByteArray());
    }
}
