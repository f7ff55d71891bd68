package io.nyala.cli.load;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.UnannotatedStrings;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.DeltaFileNames;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.storage.importing.SourceTree;
import io.nyala.storage.importing.TableFormats;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * One file to load.
 *
 * @param name the path as the user would write it, with slashes; its column=value directories apply
 * @param pathInTree the part of name below the directory that the user named
 * @param parquetSchema that of a Parquet file, or of the conversion of an ORC file
 */
record InputFile(
        Path path,
        String name,
        String pathInTree,
        long sizeBytes,
        Format format,
        @Nullable FileSchema parquetSchema) {
    enum Format {
        PARQUET,
        ORC,
        CSV,
        JSON
    }

    private static final String PARQUET_MAGIC = "PAR1";
    private static final int MAGIC_BYTES = 64;
    private static final Pattern JSON_NAME = Pattern.compile("(?i)\\.(jsonl?|ndjson)(\\.gz|\\.zst)?$");
    private static final Pattern OTHER_FORMAT =
            Pattern.compile("(?i)(\\.(7z|arrow|avro|bz2|feather|ods|tar|tgz|xls[bmx]?|xz|zip))(\\.gz|\\.zst)?$");

    /** @param isTextJson whether a text file is JSON whatever its name is */
    static List<InputFile> listFiles(
            Path path, boolean skipsHiddenFiles, boolean areAllFilesCurrent, boolean isTextJson, Warnings warnings)
            throws IOException {
        if (!FileLookups.exists(path)) {
            throw new NyalaException(SqlState.UNDEFINED_FILE, "\"" + path + "\" does not exist");
        }
        Path root = resolveRoot(path);
        List<InputFile> files = new ArrayList<>();
        SourceTree.Listing listing = SourceTree.listFiles(
                root, Set.of(FileVisitOption.FOLLOW_LINKS), skipsHiddenFiles, InputFile::formatName);
        for (SourceTree.SourceFile file : listing.files()) {
            String name = formatName(file.path());
            try {
                Format format = detectFormat(file.path(), isTextJson);
                files.add(new InputFile(
                        file.path(),
                        name,
                        root.relativize(file.path()).toString(),
                        file.attributes().size(),
                        format,
                        switch (format) {
                            case PARQUET ->
                                readParquetSchema(
                                        file.path(),
                                        !areAllFilesCurrent && !file.path().equals(root));
                            case ORC -> OrcConverter.readSchema(file.path());
                            case CSV, JSON -> null;
                        }));
            } catch (IOException | NyalaException e) {
                throw StorageErrors.addFileName(name, e);
            }
        }
        if (files.isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_FILE, "path \"" + root + "\" has no data files");
        }
        if (!areAllFilesCurrent) {
            TableFormats.checkHiveDirectories(files.stream().map(InputFile::name), listing.hiveBasePaths().stream());
            DeltaFileNames.checkTree(
                    files.stream()
                            .map(file -> file.path.toAbsolutePath().normalize().toString()),
                    markerPath -> Files.exists(Path.of(markerPath)));
        }
        List<InputFile> completedFiles = new ArrayList<>();
        Path realRoot = root.toRealPath();
        for (InputFile file : removeAliases(files, warnings)) {
            completedFiles.add(file.addTargetDirectories(realRoot));
        }
        return completedFiles;
    }

    /** Adds to the name the column=value directories that a symbolic link in the tree omits from the path of its target. */
    private InputFile addTargetDirectories(Path realRoot) throws IOException {
        Path realPath = path.toRealPath();
        if (realPath.equals(realRoot.resolve(pathInTree))) {
            return this;
        }
        List<String> writtenNames = PartitionPath.parseAssignments(name).stream()
                .map(PartitionPath.Assignment::name)
                .toList();
        String directories = PartitionPath.listEnclosingAssignments(realPath, false).stream()
                .filter(assignment -> !writtenNames.contains(assignment.name()))
                .map(assignment -> PartitionPath.formatAssignment(assignment) + "/")
                .collect(Collectors.joining());
        UnaryOperator<String> insertDirectories = text -> new StringBuilder(text)
                .insert(text.lastIndexOf('/') + 1, directories)
                .toString();
        return new InputFile(
                path,
                insertDirectories.apply(name),
                insertDirectories.apply(pathInTree),
                sizeBytes,
                format,
                parquetSchema);
    }

    /** Returns the real path if path omits column=value directories of it, as a symbolic link to a partition or "." does. */
    private static Path resolveRoot(Path path) throws IOException {
        Path realPath = path.toRealPath();
        return PartitionPath.omitsAssignments(path, realPath, FileLookups.isDirectory(path)) ? realPath : path;
    }

    private static String formatName(Path path) {
        return StreamSupport.stream(path.normalize().spliterator(), false)
                .map(Path::toString)
                .collect(Collectors.joining("/", path.isAbsolute() ? "/" : "", ""));
    }

    /** Keeps one of the paths that symbolic links give to a file. They must agree on their column=value directories. */
    private static List<InputFile> removeAliases(List<InputFile> files, Warnings warnings) throws IOException {
        Map<Path, InputFile> filesByRealPath = new LinkedHashMap<>();
        for (InputFile file : files) {
            InputFile first = filesByRealPath.putIfAbsent(file.path.toRealPath(), file);
            if (first == null) {
                continue;
            } else if (!PartitionPath.parseAssignments(first.name).equals(PartitionPath.parseAssignments(file.name))) {
                throw new NyalaException(
                                SqlState.DUPLICATE_OBJECT,
                                "\"%s\" and \"%s\" are one file, but their directories set different values"
                                        .formatted(first.name, file.name))
                        .withHint("Remove the symbolic link. To load the rows twice, replace it with a copy.");
            }
            warnings.printWarning("files that a symbolic link gives a second path are loaded once");
        }
        return List.copyOf(filesByRealPath.values());
    }

    private static Format detectFormat(Path path, boolean isTextJson) throws IOException {
        String name = path.toString();
        try (InputStream input = Files.newInputStream(path)) {
            String start = name.matches("(?is).*\\.(csv|tsv|txt)")
                    ? ""
                    : new String(input.readNBytes(MAGIC_BYTES), StandardCharsets.ISO_8859_1);
            if (name.endsWith(".parquet") || start.startsWith(PARQUET_MAGIC)) {
                return Format.PARQUET;
            } else if (name.endsWith(".orc")
                    || TextContent.ORC_START.matcher(start).lookingAt()) {
                return Format.ORC;
            }
        }
        checkTextFormat(path);
        return isTextJson || JSON_NAME.matcher(name).find() ? Format.JSON : Format.CSV;
    }

    private static FileSchema readParquetSchema(Path path, boolean refusesTableFormats) throws IOException {
        try (ChannelInput input = new ChannelInput(path)) {
            ParquetFooter footer = FooterParser.readFooter(input);
            if (refusesTableFormats) {
                TableFormats.checkDataFile(path.getFileName().toString(), footer.origin());
            }
            return UnannotatedStrings.inferSchema(footer);
        }
    }

    private static void checkTextFormat(Path path) {
        Matcher suffix = OTHER_FORMAT.matcher(path.toString());
        if (suffix.find()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "format " + suffix.group(1) + " is not supported")
                    .withHint(TextContent.FORMAT_HINT);
        }
    }
}
