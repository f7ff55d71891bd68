package io.nyala.parquet.write;

import io.nyala.parquet.encoding.ByteSink;
import io.nyala.parquet.encoding.DeltaEncoder;
import io.nyala.parquet.encoding.HybridEncoder;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Appends the sections of a version 1 data page to output. See journal/parquet-writer.md for the encodings. */
record PageEncoder(StoredColumn column, ByteSink output) {
    void writeLevels(PageContent page) {
        if (column.isList()) {
            writeLevelSection(page.repetitionLevels(), page.entryCount(), column.getRepetitionLevel());
        }
        writeLevelSection(page.definitionLevels(), page.entryCount(), column.getValueLevel());
    }

    Encoding writeIds(long[] ids, int dictionarySize) {
        int bitWidth = Math.max(1, HybridEncoder.getBitWidth(dictionarySize - 1));
        output.writeNumber(bitWidth, 1);
        HybridEncoder.writeValues(output, ids, ids.length, bitWidth);
        return Encoding.RLE_DICTIONARY;
    }

    /** Uses deltas for integers if they save at least an eighth. */
    Encoding writeValues(FlatVector values) {
        Type type = column.getPhysicalType();
        if (type == Type.INT32 || type == Type.INT64) {
            int start = output.size();
            DeltaEncoder.writeValues(output, ((LongVector) values).values(), values.size(), type == Type.INT32);
            if (output.size() - start < 7L * values.size() * column.getNumberBytes() / 8) {
                return Encoding.DELTA_BINARY_PACKED;
            }
            output.truncateTo(start);
        }
        writePlainValues(values);
        return Encoding.PLAIN;
    }

    void writePlainValues(FlatVector values) {
        int count = values.size();
        Type type = column.getPhysicalType();
        if (values instanceof BytesVector bytes) {
            for (int index = 0; index < count; index++) {
                output.writeNumber(bytes.lengths()[index], type == Type.BYTE_ARRAY ? Integer.BYTES : 0);
                output.writeBytes(bytes.data(), bytes.starts()[index], bytes.lengths()[index]);
            }
        } else if (type == Type.BOOLEAN) {
            output.writePackedValues(((LongVector) values).values(), 0, count, 1, count);
        } else {
            long[] numbers = ((LongVector) values).values();
            int byteCount = column.getNumberBytes();
            for (int index = 0; index < count; index++) {
                output.writeNumber(numbers[index], byteCount);
            }
        }
    }

    /** @param levels null if all are maxLevel */
    private void writeLevelSection(long @Nullable [] levels, int count, int maxLevel) {
        int start = output.size();
        output.writeNumber(0, Integer.BYTES);
        if (levels == null) {
            HybridEncoder.writeRepeatedRun(output, maxLevel, count, HybridEncoder.getBitWidth(maxLevel));
        } else {
            HybridEncoder.writeValues(output, levels, count, HybridEncoder.getBitWidth(maxLevel));
        }
        output.patchLengthPrefix(start);
    }
}
