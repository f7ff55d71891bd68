/** Validates single changes, and applies them to a MutableState. Deterministic, and without I/O. */
package io.nyala.metadata.editing;
