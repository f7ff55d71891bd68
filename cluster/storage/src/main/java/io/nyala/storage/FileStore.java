package io.nyala.storage;

/** All of a worker's access to data files, for the classes that connect its parts. Others take the interface that they use. */
public interface FileStore extends FileReadAccess, FileWriteAccess, FileImporter, ReplicaStatus {}
