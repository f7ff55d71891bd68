/**
 * Runs fragments on one worker, as pipelines of batches on a fixed thread pool and within one memory pool. The
 * package compile maps each plan node to its operators. It knows no other node.
 */
package io.nyala.execution;
