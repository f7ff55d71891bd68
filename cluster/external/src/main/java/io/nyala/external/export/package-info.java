/** Writes and updates the Iceberg tables of nyala export. */
package io.nyala.external.export;
