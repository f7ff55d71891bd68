# A second path to a storage directory released its lock

`FileLock` warns that closing any channel of a file can release all of the process's locks on it, which POSIX record locks do. If `storage-directories` named one directory
twice through a symbolic link, the second path was refused, but its next probe closed its channel. Another worker could then open the directory.

A directory is now compared by its file key before its lock file is opened. `StorageDirectoriesTest.probesOfASecondPathDoNotReleaseTheLock` failed at the second probe before the fix.
