/** Reads external files through a persistent cache on the worker's disks. */
package io.nyala.external.cache;
