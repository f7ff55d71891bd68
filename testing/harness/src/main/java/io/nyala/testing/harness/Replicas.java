package io.nyala.testing.harness;

import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.footer.FooterParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Lists the replicas on a disk, also of a stopped worker. */
public final class Replicas {
    /** A column of both system logs, and of no table of a test. */
    private static final String LOG_COLUMN_NAME = "coordinator_name";

    private Replicas() {}

    /** Returns the replicas in fileDirectory, without those of the system logs, which gain files at any time. */
    public static List<Path> listUserFiles(Path fileDirectory) throws IOException {
        try (Stream<Path> paths = Files.list(fileDirectory)) {
            return paths.filter(path -> path.toString().endsWith(".parquet") && isUserFile(path))
                    .toList();
        }
    }

    /** Returns false for a file that has been deleted. A vector file or a damaged one counts as a user's. */
    public static boolean isUserFile(Path path) {
        try (ChannelInput input = new ChannelInput(path)) {
            return FooterParser.readFooter(input).schema().findColumn(LOG_COLUMN_NAME) == null;
        } catch (IOException | RuntimeException _) {
            return Files.exists(path);
        }
    }
}
