/**
 * Wires the modules into a worker, a health service or a catalog replica, and serves their settings, health, metrics
 * and web page.
 */
package io.nyala.daemon;
