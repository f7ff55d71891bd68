package io.nyala.metadata.manifest;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;

/** All that a manifest stores about one file. */
public record ManifestEntry(DataFile file, FileAttributes attributes) {}
