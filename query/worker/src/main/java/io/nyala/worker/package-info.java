/**
 * Hosts the fragments that coordinators start on this worker, and exchanges their rows with other workers. A start
 * message holds all that its fragments need, so nothing here reads the metadata.
 */
package io.nyala.worker;
