package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.function.EvaluationContext;
import io.nyala.function.text.TextFormat;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.PageCompression;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of COPY TO as one Parquet file, in CopyData messages that end anywhere. */
public final class ParquetCopyWriter {
    /**
     * The option with which nyala export gives all files of a tree one schema. It lists, separated by commas, the preferred
     * scale of each unconstrained numeric in file order.
     */
    public static final String SCALES_OPTION = "numeric_scales";

    /** The scale in SCALES_OPTION that selects text. */
    public static final int TEXT_SCALE = -1;

    /** Parquet has no equivalent of these types, so their text form is written. */
    private static final Set<TypeKind> TEXT_KINDS =
            EnumSet.of(TypeKind.RECORD, TypeKind.REGCLASS, TypeKind.REGTYPE, TypeKind.REGNAMESPACE, TypeKind.REGPROC);

    public static final long MAX_ROW_GROUP_BYTES = 32 << 20;
    private static final int MESSAGE_BYTES = 64 << 10;

    private final ClientChannel channel;
    private final List<ResultColumn> columns;
    private final EvaluationContext context;
    private final List<DecimalConversion> conversions;
    private final List<DecimalConversion.Leaf> leaves;

    public ParquetCopyWriter(ClientChannel channel, List<ResultColumn> columns, EvaluationContext context) {
        this.channel = channel;
        this.columns = columns;
        this.context = context;
        conversions = columns.stream()
                .map(column -> new DecimalConversion(getStoredType(column.type())))
                .toList();
        leaves = conversions.stream()
                .flatMap(conversion -> conversion.getLeaves().stream())
                .toList();
    }

    /** Whether options ask for Parquet. Throws if they do so with other options, or if columns cannot form a file. */
    public static boolean acceptOptions(Map<String, String> options, List<ResultColumn> columns) {
        if (!"parquet".equalsIgnoreCase(options.get("format"))) {
            return false;
        } else if (!Set.of("format", SCALES_OPTION).containsAll(options.keySet()) || columns.isEmpty()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY TO with format \"parquet\" needs a column, and takes no other option");
        }
        Set<String> names = new HashSet<>();
        for (ResultColumn column : columns) {
            if (!names.add(column.name())) {
                throw new NyalaException(
                                SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once")
                        .withHint("The columns of a Parquet file need distinct names; use AS.");
            }
        }
        return true;
    }

    /**
     * Chooses the type of each unconstrained numeric. Call it before writeFile.
     *
     * @param scalesText the value of SCALES_OPTION, or null
     * @param cancellationCheck runs before each batch
     */
    public void chooseDecimalTypes(
            Iterable<Batch> batches,
            @Nullable String scalesText,
            Runnable cancellationCheck,
            Consumer<String> warningSink) {
        List<DecimalConversion.Leaf> numerics = leaves.stream()
                .filter(DecimalConversion.Leaf::isUnconstrainedNumeric)
                .toList();
        for (Batch batch : numerics.isEmpty() ? List.<Batch>of() : batches) {
            cancellationCheck.run();
            for (int index = 0; index < columns.size(); index++) {
                conversions.get(index).addValues(batch.getColumn(index));
            }
        }
        if (scalesText != null) {
            List<String> scales = List.of(scalesText.split(",", -1));
            if (scales.size() != numerics.size() || !scales.stream().allMatch(scale -> scale.matches("-1|\\d{1,2}"))) {
                throw new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "option NUMERIC_SCALES needs %d scales, separated by commas, but is \"%s\""
                                .formatted(numerics.size(), scalesText));
            }
            for (int index = 0; index < scales.size(); index++) {
                numerics.get(index).setPreferredScale(Integer.parseInt(scales.get(index)));
            }
        }
        for (int index = 0; index < columns.size(); index++) {
            if (conversions.get(index).getLeaves().stream()
                    .anyMatch(leaf -> leaf.isUnconstrainedNumeric() && !leaf.isConverted())) {
                warningSink.accept(
                        "the numbers in column \"%s\" are written as text, since they need more than %d digits; round them to get a decimal"
                                .formatted(columns.get(index).name(), DataType.MAX_PRECISION));
            }
        }
    }

    /** @param cancellationCheck runs before each batch */
    public void writeFile(Iterable<Batch> batches, Runnable cancellationCheck) {
        channel.beginCopyOutput(true, columns.size());
        try {
            BatchFileWriter writer = new BatchFileWriter(
                    new BufferedOutputStream(new MessageStream(), MESSAGE_BYTES),
                    columns.stream().map(ResultColumn::name).toList(),
                    conversions.stream().map(DecimalConversion::getStoredType).toList(),
                    PageCompression.SNAPPY);
            IntStream.range(0, leaves.size())
                    .filter(chunkIndex -> leaves.get(chunkIndex).isConverted())
                    .forEach(writer::markAsUnconstrainedNumeric);
            long bufferedBytes = 0;
            for (Batch batch : batches) {
                cancellationCheck.run();
                Batch stored = convertBatch(batch);
                writer.writeBatch(stored);
                bufferedBytes += stored.getRetainedBytes();
                if (bufferedBytes > MAX_ROW_GROUP_BYTES) {
                    writer.flushRowGroup();
                    bufferedBytes = 0;
                }
            }
            writer.finishFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        channel.finishCopyOutput();
    }

    private Batch convertBatch(Batch batch) {
        Vector[] vectors = new Vector[columns.size()];
        Arrays.setAll(vectors, index -> {
            DataType type = columns.get(index).type();
            return getStoredType(type).equals(type)
                    ? conversions.get(index).convertValues(batch.getColumn(index))
                    : TextFormat.formatVector(type, batch.getColumn(index), context);
        });
        return new Batch(vectors, batch.rowCount());
    }

    private static DataType getStoredType(DataType type) {
        return type.containsKind(TEXT_KINDS::contains) ? DataType.TEXT : type;
    }

    private final class MessageStream extends OutputStream {
        private final OutputBuffer message = new OutputBuffer();

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            for (int start = 0; start < length; start += MESSAGE_BYTES) {
                message.setLength(0);
                message.writeBytes(bytes, offset + start, Math.min(MESSAGE_BYTES, length - start));
                channel.sendCopyRow(message);
            }
        }
    }
}
