package io.nyala.storage.references;

import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.storage.local.FileIdentity;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The uncommitted files of one write that have the same holders. It is to them what a replica set is to committed files. */
public record HolderGroup(long writeId, List<String> names) {
    public static Map<HolderGroup, List<FileIdentity>> groupFiles(Collection<NewFile> files) {
        return files.stream()
                .collect(Collectors.groupingBy(
                        file -> new HolderGroup(FileIds.getWriteId(file.fileId()), file.workerNames()),
                        Collectors.mapping(
                                file -> new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()),
                                Collectors.toList())));
    }
}
