/** Reads Apache Iceberg tables through its own library. No other package loads that library's classes. */
package io.nyala.external.iceberg;
