package io.nyala.coordinator.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.coordinator.format.PgValueFormat;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.format.RowEncoder;
import io.nyala.function.EvaluationContext;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Encodes the rows of COPY TO, one CopyData message per row. */
public final class CopyWriter {
    static final String CONTROL_CHARACTERS = "\b\t\n\u000B\f\r";
    static final String CONTROL_ESCAPES = "btnvfr";

    private final ClientChannel channel;
    private final CopyOptions options;
    private final List<ResultColumn> columns;
    private final EvaluationContext context;
    private final OutputBuffer output = new OutputBuffer();
    private final byte[] nullText;
    /** By unsigned byte value: whether it needs quotes in CSV, or a backslash in text. */
    private final boolean[] isSpecial = new boolean[256];

    public CopyWriter(
            ClientChannel channel, CopyOptions options, List<ResultColumn> columns, EvaluationContext context) {
        this.channel = channel;
        this.options = options;
        this.columns = columns;
        this.context = context;
        nullText = options.nullText().getBytes(UTF_8);
        String specialCharacters = options.format() == CopyOptions.Format.CSV
                ? "\r\n" + (char) options.quote()
                : CONTROL_CHARACTERS + "\\";
        specialCharacters.chars().forEach(character -> isSpecial[character] = true);
        isSpecial[options.delimiter()] = true;
    }

    public void beginOutput() {
        channel.beginCopyOutput(options.isBinary(), columns.size());
        if (options.isBinary()) {
            // As in PostgreSQL, the file header shares a message with the first row; some clients depend on that.
            output.writeBytes(BinaryRowSplitter.SIGNATURE);
            output.writeLong(0);
        } else if (options.header() != CopyOptions.Header.ABSENT) {
            BytesVector[] names = columns.stream()
                    .map(column -> (BytesVector)
                            ConstantVector.of(DataType.TEXT, column.name(), 1).value())
                    .toArray(BytesVector[]::new);
            writeTextRow(names, 0, new boolean[names.length]);
        }
    }

    public void writeBatch(Batch batch) {
        if (options.isBinary()) {
            RowEncoder encoder = new RowEncoder(
                    batch, ResultColumn.getTypes(columns), ResultFormats.BINARY, new PgValueFormat(context));
            for (int row = 0; row < batch.rowCount(); row++) {
                encoder.writeRow(row, output);
                sendRow();
            }
            return;
        }
        BytesVector[] texts = new BytesVector[columns.size()];
        Arrays.setAll(
                texts, index -> TextFormat.formatVector(columns.get(index).type(), batch.getColumn(index), context));
        boolean[] isQuoteForced = new boolean[texts.length];
        options.forcedQuotes().forEach(index -> isQuoteForced[index] = true);
        for (int row = 0; row < batch.rowCount(); row++) {
            writeTextRow(texts, row, isQuoteForced);
        }
    }

    public void finishOutput() {
        if (options.isBinary()) {
            output.writeShort(-1);
            sendRow();
        }
        channel.finishCopyOutput();
    }

    private void writeTextRow(BytesVector[] texts, int row, boolean[] isQuoteForced) {
        for (int index = 0; index < texts.length; index++) {
            if (index > 0) {
                output.writeByte(options.delimiter());
            }
            BytesVector text = texts[index];
            if (text.isNull(row)) {
                output.writeBytes(nullText);
            } else {
                writeField(
                        text.data(),
                        text.starts()[row],
                        text.starts()[row] + text.lengths()[row],
                        isQuoteForced[index]);
            }
        }
        output.writeByte('\n');
        sendRow();
    }

    private void writeField(byte[] data, int start, int end, boolean isQuoteForced) {
        boolean hasSpecial = false;
        for (int offset = start; offset < end; offset++) {
            hasSpecial |= isSpecial[data[offset] & 0xFF];
        }
        if (options.format() == CopyOptions.Format.CSV
                && (hasSpecial || isQuoteForced || isAmbiguous(data, start, end))) {
            writeQuoted(data, start, end);
        } else if (hasSpecial) {
            writeEscaped(data, start, end);
        } else {
            output.writeBytes(data, start, end - start);
        }
    }

    /** Whether the unquoted value would be read back as NULL or as the end marker. */
    private boolean isAmbiguous(byte[] data, int start, int end) {
        return Arrays.equals(data, start, end, nullText, 0, nullText.length)
                || (columns.size() == 1 && end - start == 2 && data[start] == '\\' && data[start + 1] == '.');
    }

    private void writeQuoted(byte[] data, int start, int end) {
        output.writeByte(options.quote());
        for (int offset = start; offset < end; offset++) {
            if (data[offset] == options.quote() || data[offset] == options.escape()) {
                output.writeByte(options.escape());
            }
            output.writeByte(data[offset]);
        }
        output.writeByte(options.quote());
    }

    private void writeEscaped(byte[] data, int start, int end) {
        for (int offset = start; offset < end; offset++) {
            int character = data[offset] & 0xFF;
            if (isSpecial[character]) {
                output.writeByte('\\');
                int controlIndex = CONTROL_CHARACTERS.indexOf(character);
                character = controlIndex < 0 ? character : CONTROL_ESCAPES.charAt(controlIndex);
            }
            output.writeByte(character);
        }
    }

    private void sendRow() {
        channel.sendCopyRow(output);
        output.setLength(0);
    }
}
