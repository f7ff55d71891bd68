/** Lists and reads the objects of S3 and of shared file systems, within the configured locations. */
package io.nyala.external.store;
