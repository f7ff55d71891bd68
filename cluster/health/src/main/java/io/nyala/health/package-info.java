/**
 * Who is alive. HealthServer turns heartbeats and peers' probes into the membership topic, and MembershipClient keeps
 * a node's MembershipView, also while that service is down.
 */
package io.nyala.health;
