/**
 * SQL types, and the column vectors and batches in which rows pass between operators. The package codec encodes
 * batches for the network and for spill files.
 */
package io.nyala.vector;
