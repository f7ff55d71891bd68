package io.nyala.metadata.manifest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The external sources of a manifest's files. They follow its last attribute column: their common prefix, and then the
 * suffix of each. An attribute column holds the offset of each suffix.
 */
record PackedSources(PackedAttribute suffixOffsets, int offset) {
    private static final int SUFFIX_OFFSET_TAG = 48;

    static PackedSources of(List<PackedAttribute> attributes) {
        return new PackedSources(
                attributes.stream()
                        .filter(attribute -> attribute.tag() == SUFFIX_OFFSET_TAG)
                        .findFirst()
                        .orElseThrow(),
                attributes.getLast().getEndOffset());
    }

    /** Returns the encoded sources, and puts their offsets in attributesByTag unless there are none. */
    static ByteString writeSources(List<ByteString> sources, Map<Integer, ManifestColumns.Attribute> attributesByTag) {
        if (sources.isEmpty()) {
            return ByteString.EMPTY;
        }
        ByteString prefix = sources.getFirst();
        for (ByteString source : sources) {
            int mismatchIndex = prefix.asReadOnlyByteBuffer().mismatch(source.asReadOnlyByteBuffer());
            prefix = mismatchIndex < 0 ? prefix : prefix.substring(0, mismatchIndex);
        }
        List<ByteString> parts = new ArrayList<>(List.of(prefix));
        long[] offsets = new long[sources.size()];
        long nextOffset = prefix.size();
        for (int index = 0; index < offsets.length; index++) {
            offsets[index] = nextOffset;
            parts.add(sources.get(index).substring(prefix.size()));
            nextOffset += parts.getLast().size();
        }
        BitSet allIndexes = new BitSet();
        allIndexes.set(0, offsets.length);
        attributesByTag.put(SUFFIX_OFFSET_TAG, new ManifestColumns.Attribute(offsets, allIndexes));
        return ByteString.copyFrom(parts);
    }

    int getSourceLength(int fileIndex) {
        long end = fileIndex + 1 < suffixOffsets.fileCount()
                ? suffixOffsets.getValue(fileIndex + 1)
                : suffixOffsets.packed().content().getBuffer().limit() - offset;
        return (int) (suffixOffsets.getMinimum() + end - suffixOffsets.getValue(fileIndex));
    }

    ByteString getSource(int fileIndex) {
        ByteBuffer buffer = suffixOffsets.packed().content().getBuffer();
        int prefixLength = (int) suffixOffsets.getMinimum();
        int start = offset + (int) suffixOffsets.getValue(fileIndex);
        byte[] source = new byte[getSourceLength(fileIndex)];
        buffer.get(offset, source, 0, prefixLength).get(start, source, prefixLength, source.length - prefixLength);
        return UnsafeByteOperations.unsafeWrap(source);
    }
}
