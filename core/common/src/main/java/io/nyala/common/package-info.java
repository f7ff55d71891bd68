/**
 * Errors with their SQLSTATEs, durable file operations, clocks, thread pools and the shares of the heap. It knows
 * nothing of SQL or of the cluster.
 */
package io.nyala.common;
