package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.disk.StorageErrors;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;

/** Checks the start of a file that is not Parquet, because the parts that Hadoop jobs write often have no suffix. */
final class TextContent {
    static final String FORMAT_HINT =
            "Save it as Parquet or CSV, or as ORC or JSON lines. Text may be compressed as .gz or .zst.";
    static final Pattern ORC_START = Pattern.compile("ORC.{0,32}[\\x00\\x08\\x12]", Pattern.DOTALL);

    private static final int PREFIX_LENGTH = 4096;

    /** No pattern matches text: ORCID and SEQ are column names. */
    private static final List<Signature> SIGNATURES = List.of(
            new Signature("ORC", ORC_START, "Load it with the suffix .orc, and without outer compression."),
            new Signature("Avro", "Obj\\x01[\\x01-\\x1f]", FORMAT_HINT),
            new Signature("SequenceFile", "SEQ[\\x04-\\x06]", FORMAT_HINT),
            new Signature("RCFile", "RCF\\x01[\\x00\\x01]", FORMAT_HINT),
            new Signature("Arrow", "ARROW1\\x00|\\xff{4}", FORMAT_HINT),
            new Signature("ZIP or XLSX", "PK\\x03\\x04", FORMAT_HINT),
            new Signature("XLS", "\\xd0\\xcf\\x11\\xe0", FORMAT_HINT),
            new Signature("bzip2", "BZh[1-9]1AY&SY", FORMAT_HINT),
            new Signature("xz", "\\xfd7zXZ", FORMAT_HINT),
            new Signature("gzip", "\\x1f\\x8b", "Give its name the suffix .gz."),
            new Signature("Zstandard", "\\x28\\xb5\\x2f\\xfd", "Give its name the suffix .zst."),
            new Signature("Parquet", "PAR1\\x15", "Load it with the suffix .parquet, and without outer compression."));

    /** An object, or an array that is not a bracketed column name such as [id]. Python prints them with single quotes. */
    private static final Pattern JSON_START = Pattern.compile("\\s*+(\\{\\s*+((\"[^\"]*+\"|'[^']*+')\\s*+:|})"
            + "|\\[\\s*+([\"'{\\[]|([-\\d.]++|true|false|null)\\s*+,))");

    private static final Pattern JSON_FIRST_FIELD = Pattern.compile(".*[}\\]][;\\t|\\x01]");
    private static final Pattern MARKUP_START = Pattern.compile("(?i)\\s*+<(\\?xml|!doctype|html)");

    private record Signature(String formatName, Pattern pattern, String hint) {
        Signature(String formatName, String regularExpression, String hint) {
            this(formatName, Pattern.compile(regularExpression, Pattern.DOTALL), hint);
        }
    }

    private TextContent() {}

    /** Returns files without the empty text files of a tree. Throws if a text file has another format than CSV. */
    static List<InputFile> selectDataFiles(List<InputFile> files, CsvOptions options, Warnings warnings) {
        List<InputFile> dataFiles = files.stream()
                .filter(file -> file.format() != InputFile.Format.CSV
                        || checkContent(file, options)
                        || file.pathInTree().isEmpty())
                .toList();
        if (dataFiles.size() < files.size() && !options.hasNoHeader) {
            warnings.printWarning(
                    "empty files are skipped: %d of %d".formatted(files.size() - dataFiles.size(), files.size()));
        }
        return dataFiles;
    }

    /** Returns false if file has no record. */
    private static boolean checkContent(InputFile file, CsvOptions options) {
        try {
            if (file.sizeBytes() == 0 && CsvChunks.isCompressed(file.name())) {
                throw new NyalaException(
                                SqlState.BAD_COPY_FILE_FORMAT,
                                "it has 0 bytes, but even an empty compressed file has a header")
                        .withHint("Copy it again, or delete it if it should have no rows.");
            } else if (file.sizeBytes() == 0) {
                return false;
            }
            checkSignature(file);
            char[] buffer = new char[PREFIX_LENGTH];
            try (Reader text = CsvChunks.openText(file, Files.newInputStream(file.path()), options)) {
                String prefix = new String(buffer, 0, IOUtils.read(text, buffer));
                checkTextFormat(prefix, options);
                return options.hasNoHeader ? !prefix.isEmpty() : !prefix.isBlank() || prefix.length() == PREFIX_LENGTH;
            }
        } catch (IOException | NyalaException e) {
            throw StorageErrors.addFileName(file.name(), e);
        }
    }

    private static void checkSignature(InputFile file) throws IOException {
        try (InputStream content = Files.newInputStream(file.path());
                InputStream bytes = CsvChunks.decompressContent(file.name(), content)) {
            String prefix = new String(bytes.readNBytes(PREFIX_LENGTH), StandardCharsets.ISO_8859_1);
            for (Signature signature : SIGNATURES) {
                if (signature.pattern.matcher(prefix).lookingAt()) {
                    throw createFormatError(signature.formatName).withHint(signature.hint);
                }
            }
        }
    }

    private static void checkTextFormat(String prefix, CsvOptions options) {
        if (options.hasNoHeader && options.delimiter != null) {
            return;
        }
        boolean isJson = JSON_START.matcher(prefix).lookingAt()
                && !(options.hasNoHeader && JSON_FIRST_FIELD.matcher(prefix).lookingAt());
        if (isJson || MARKUP_START.matcher(prefix).lookingAt()) {
            throw createFormatError(isJson ? "JSON" : "XML or HTML")
                    .withHint((isJson ? "Use --json." : "Save it as Parquet or CSV.")
                            + " To load each line as one value, use --no-header, --no-quotes"
                            + " and a --delimiter that the file does not contain.");
        }
    }

    private static NyalaException createFormatError(String formatName) {
        return new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "its content is " + formatName + ", not CSV");
    }
}
