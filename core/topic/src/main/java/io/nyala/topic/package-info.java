/**
 * A numbered stream of deltas from one publisher to all workers. A subscriber is a cursor into one shared log, so a
 * slow one delays nobody. Both services publish through it.
 */
package io.nyala.topic;
