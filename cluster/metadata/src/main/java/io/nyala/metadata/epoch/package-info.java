/** The epochs and the witnesses that a metadata version records. */
package io.nyala.metadata.epoch;
