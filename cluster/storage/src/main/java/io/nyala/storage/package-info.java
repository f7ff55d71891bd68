/**
 * The data files on a worker's disks. FileStore reads, writes and imports them. Repair, compaction, deletion and
 * backup each have a package, and follow the metadata in the background.
 */
package io.nyala.storage;
