package io.nyala.execution.aggregate;

import static io.nyala.execution.aggregate.DenseKeyLayout.MAX_SLOT_BITS;
import static io.nyala.execution.aggregate.DenseKeyLayout.PARTITION_COUNT;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One word of WordFields for each code of a DenseKeyLayout. A row becomes an entry, which is appended to the blocks of its
 * partition. Once those are as large as a page, which is an array of all the partition's words, they are added to one.
 * The entries of one partition with a large share of the rows skip the blocks. One thread at a time may add; afterwards
 * several may read different partitions.
 */
final class WordPlane {
    /** A word of counts and sums holds its row count from this bit on. */
    static final int COUNT_SHIFT = 54;
    /** Its other fields take at most this many bits, which keeps an addend within ADDEND_BITS. */
    static final int FIELD_BITS = COUNT_SHIFT - 1;
    /** Such a word has fewer than 2^ROW_COUNT_BITS rows. */
    static final int ROW_COUNT_BITS = 8;
    /** The magnitude of an addend is less than 2^ADDEND_BITS. */
    static final int ADDEND_BITS = Long.SIZE - 1 - MAX_SLOT_BITS;

    static final int BLOCK_SIZE = 256;

    private static final int SLOT_MASK = (1 << MAX_SLOT_BITS) - 1;
    private static final long ONE_ROW = 1L << COUNT_SHIFT;
    /** The least word that can take no further row. */
    private static final long FULL_WORD = ((1L << ROW_COUNT_BITS) - 1) * ONE_ROW - ONE_ROW / 2;

    private static final long BLOCK_BYTES = 24L + Long.BYTES * BLOCK_SIZE;
    private static final long DIRECTORY_BYTES = 4L * Integer.BYTES * PARTITION_COUNT;
    private static final int MAX_FREE_BLOCK_COUNT = 64;
    /** The scratch arrays of this many rows stay in the first-level cache. */
    private static final int CHUNK_SIZE = 512;

    final List<WordField> fields;
    /** Whether every row of its PlaneWriter leaves a word other than 0 here, so that its words define the groups. */
    final boolean definesGroups;

    private final boolean isExtreme;
    private final int slotBits;
    private final @Nullable Partition[] partitions = new Partition[PARTITION_COUNT];
    // For each partition: the number of entries in its blocks, the last of those, and its page.
    private final int[] entryCounts = new int[PARTITION_COUNT];
    private final long[][] lastBlocks = new long[PARTITION_COUNT][];
    private final long[][] pages = new long[PARTITION_COUNT][];
    private final Deque<long[]> freeBlocks = new ArrayDeque<>();
    private final long[] chunkEntries = new long[CHUNK_SIZE];
    private final long[] hotEntries = new long[CHUNK_SIZE];
    private final int[] chunkPartitions = new int[CHUNK_SIZE];
    private long retainedBytes = DIRECTORY_BYTES;
    private int hotPartition;

    private static final class Partition {
        /** An entry is an addend above MAX_SLOT_BITS bits of its slot. */
        final List<long[]> blocks = new ArrayList<>();
        /** Pairs of a slot and a word that has been moved from the page. */
        final LongArrayList fullWords = new LongArrayList(0);
    }

    @FunctionalInterface
    interface ChunkConsumer {
        /** Called when the arrays of readPartition hold wordCount slots and words. */
        void acceptChunk(int wordCount);
    }

    WordPlane(List<WordField> fields, boolean definesGroups, int slotBits) {
        this.fields = fields;
        this.definesGroups = definesGroups;
        this.slotBits = slotBits;
        isExtreme = fields.getFirst().fold().isExtreme();
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    void addRows(int[] codes, long[] addends, int rowCount) {
        int hotCount = countRows(codes, rowCount, hotPartition);
        if (hotCount <= rowCount / 4) {
            hotPartition = codes[rowCount / 2] >>> slotBits;
            hotCount = countRows(codes, rowCount, hotPartition);
        }
        boolean usesPage = hotCount > rowCount / 4
                && (pages[hotPartition] != null || entryCounts[hotPartition] >= 1 << (slotBits - 1));
        if (usesPage) {
            moveEntriesToPage(hotPartition);
        }
        for (int firstRow = 0; firstRow < rowCount; firstRow += CHUNK_SIZE) {
            int entryCount = Math.min(CHUNK_SIZE, rowCount - firstRow);
            encodeEntries(codes, addends, firstRow, entryCount);
            if (!usesPage) {
                appendEntries(entryCount);
            } else if (hotCount == rowCount) {
                addEntries(chunkEntries, entryCount, hotPartition);
            } else {
                int coldCount = extractHotEntries(entryCount);
                addEntries(hotEntries, entryCount - coldCount, hotPartition);
                appendEntries(coldCount);
            }
        }
    }

    /** Passes all words and entries of partition to consumer, as words. The arrays have BLOCK_SIZE elements. */
    void readPartition(int partition, int[] slots, long[] words, ChunkConsumer consumer) {
        Partition content = partitions[partition];
        if (content == null) {
            return;
        }
        int remainingCount = entryCounts[partition];
        for (long[] block : content.blocks) {
            int entryCount = Math.min(BLOCK_SIZE, remainingCount);
            splitEntries(block, entryCount, slots, words);
            consumer.acceptChunk(entryCount);
            remainingCount -= entryCount;
        }
        long[] page = pages[partition];
        for (int firstSlot = 0; page != null && firstSlot < page.length; firstSlot += BLOCK_SIZE) {
            consumer.acceptChunk(selectWords(page, firstSlot, slots, words));
        }
        for (int index = 0; index < content.fullWords.size(); ) {
            int wordCount = 0;
            for (; wordCount < BLOCK_SIZE && index < content.fullWords.size(); wordCount++) {
                slots[wordCount] = (int) content.fullWords.getLong(index++);
                words[wordCount] = content.fullWords.getLong(index++);
            }
            consumer.acceptChunk(wordCount);
        }
    }

    boolean hasRows(int partition) {
        return partitions[partition] != null;
    }

    /** Drops the content of partition, and returns the bytes that it took. */
    @SuppressWarnings("NullAway")
    long releasePartition(int partition) {
        Partition content = partitions[partition];
        long byteCount = (content == null ? 0 : BLOCK_BYTES * content.blocks.size())
                + (pages[partition] == null ? 0 : (long) Long.BYTES << slotBits);
        partitions[partition] = null;
        lastBlocks[partition] = null;
        pages[partition] = null;
        return byteCount;
    }

    private int countRows(int[] codes, int rowCount, int partition) {
        int shift = slotBits;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            count += (((codes[row] >>> shift) ^ partition) - 1) >>> 31;
        }
        return count;
    }

    /** Fills chunkEntries and chunkPartitions. */
    private void encodeEntries(int[] codes, long[] addends, int firstRow, int rowCount) {
        long[] entries = chunkEntries;
        int[] rowPartitions = chunkPartitions;
        int shift = slotBits;
        long slotMask = (1L << shift) - 1;
        // Only loops with equal indexes compile to SIMD instructions.
        System.arraycopy(addends, firstRow, entries, 0, rowCount);
        System.arraycopy(codes, firstRow, rowPartitions, 0, rowCount);
        for (int index = 0; index < rowCount; index++) {
            entries[index] = entries[index] << MAX_SLOT_BITS | (rowPartitions[index] & slotMask);
        }
        for (int index = 0; index < rowCount; index++) {
            rowPartitions[index] >>>= shift;
        }
    }

    /** Moves the chunk's entries of hotPartition to hotEntries, and returns the count of the others. */
    private int extractHotEntries(int entryCount) {
        long[] entries = chunkEntries;
        int[] entryPartitions = chunkPartitions;
        long[] hot = hotEntries;
        int partition = hotPartition;
        int coldCount = 0;
        for (int index = 0; index < entryCount; index++) {
            long entry = entries[index];
            int entryPartition = entryPartitions[index];
            hot[index - coldCount] = entry;
            entries[coldCount] = entry;
            entryPartitions[coldCount] = entryPartition;
            coldCount += -(entryPartition ^ partition) >>> 31;
        }
        return coldCount;
    }

    private void appendEntries(int entryCount) {
        for (int index = 0; (index = fillBlocks(index, entryCount)) < entryCount; index++) {
            startBlock(chunkPartitions[index])[0] = chunkEntries[index];
            entryCounts[chunkPartitions[index]]++;
        }
    }

    /** Returns the first index of the chunk that needs a new block, or endIndex. A call in this loop would double its time. */
    private int fillBlocks(int firstIndex, int endIndex) {
        long[] entries = chunkEntries;
        int[] entryPartitions = chunkPartitions;
        int[] counts = entryCounts;
        long[][] blocks = lastBlocks;
        for (int index = firstIndex; index < endIndex; index++) {
            int partition = entryPartitions[index];
            int count = counts[partition];
            if ((count & (BLOCK_SIZE - 1)) == 0) {
                return index;
            }
            counts[partition] = count + 1;
            blocks[partition][count & (BLOCK_SIZE - 1)] = entries[index];
        }
        return endIndex;
    }

    /** Math.max of longs may compile to a branch. The difference of two offsets cannot overflow. */
    private static long selectGreater(long left, long right) {
        long difference = left - right;
        return left - (difference & (difference >> 63));
    }

    private long[] startBlock(int partition) {
        // An existing page is read from memory, which pays for a quarter as many entries as it has words.
        if (entryCounts[partition] >= 1 << (pages[partition] == null ? slotBits : slotBits - 2)) {
            moveEntriesToPage(partition);
        }
        long[] block = freeBlocks.pollLast();
        if (block == null) {
            block = new long[BLOCK_SIZE];
            retainedBytes += BLOCK_BYTES;
        }
        getOrCreatePartition(partition).blocks.add(block);
        lastBlocks[partition] = block;
        return block;
    }

    private void moveEntriesToPage(int partition) {
        if (pages[partition] == null) {
            pages[partition] = new long[1 << slotBits];
            retainedBytes += (long) Long.BYTES << slotBits;
        }
        List<long[]> blocks = getOrCreatePartition(partition).blocks;
        for (long[] block : blocks) {
            int entryCount = Math.min(BLOCK_SIZE, entryCounts[partition]);
            addEntries(block, entryCount, partition);
            entryCounts[partition] -= entryCount;
            if (freeBlocks.size() < MAX_FREE_BLOCK_COUNT) {
                freeBlocks.add(block);
            } else {
                retainedBytes -= BLOCK_BYTES;
            }
        }
        blocks.clear();
    }

    private void addEntries(long[] block, int entryCount, int partition) {
        long[] page = pages[partition];
        if (isExtreme) {
            for (int index = 0; index < entryCount; index++) {
                int slot = (int) block[index] & SLOT_MASK;
                page[slot] = selectGreater(page[slot], block[index] >> MAX_SLOT_BITS);
            }
            return;
        }
        for (int index = 0; (index = sumEntries(block, index, entryCount, page)) < entryCount; index++) {
            moveFullWord(partition, (int) block[index] & SLOT_MASK);
        }
    }

    /** Returns the first index whose entry has filled its word, or endIndex. */
    private static int sumEntries(long[] block, int firstIndex, int endIndex, long[] page) {
        for (int index = firstIndex; index < endIndex; index++) {
            long entry = block[index];
            if ((page[(int) entry & SLOT_MASK] += (entry >> MAX_SLOT_BITS) + ONE_ROW) >= FULL_WORD) {
                return index;
            }
        }
        return endIndex;
    }

    private void moveFullWord(int partition, int slot) {
        LongArrayList fullWords = Objects.requireNonNull(partitions[partition]).fullWords;
        fullWords.add(slot);
        fullWords.add(pages[partition][slot]);
        pages[partition][slot] = 0;
        // The list grows by half.
        retainedBytes += 3L * Long.BYTES;
    }

    private void splitEntries(long[] block, int entryCount, int[] slots, long[] words) {
        long rowWord = isExtreme ? 0 : ONE_ROW;
        for (int index = 0; index < entryCount; index++) {
            words[index] = (block[index] >> MAX_SLOT_BITS) + rowWord;
        }
        for (int index = 0; index < entryCount; index++) {
            slots[index] = (int) block[index] & SLOT_MASK;
        }
    }

    private static int selectWords(long[] page, int firstSlot, int[] slots, long[] words) {
        int wordCount = 0;
        for (int slot = firstSlot, endSlot = Math.min(page.length, firstSlot + BLOCK_SIZE); slot < endSlot; slot++) {
            slots[wordCount] = slot;
            words[wordCount] = page[slot];
            wordCount += (int) (-page[slot] >>> 63);
        }
        return wordCount;
    }

    private Partition getOrCreatePartition(int partition) {
        Partition content = partitions[partition];
        if (content == null) {
            content = new Partition();
            partitions[partition] = content;
        }
        return content;
    }
}
