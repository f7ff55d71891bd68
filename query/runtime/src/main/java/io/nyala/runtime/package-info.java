/**
 * Takes a planned query to its result: admits it, assigns files to workers, runs and retries whole attempts, and
 * spools the rows until one attempt has succeeded.
 */
package io.nyala.runtime;
