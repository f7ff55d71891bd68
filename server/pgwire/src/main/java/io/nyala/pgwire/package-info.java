/**
 * PostgreSQL's wire protocol: logins, the simple and extended query flows, COPY and cancellation. It drives the
 * sessions of the coordinator.
 */
package io.nyala.pgwire;
