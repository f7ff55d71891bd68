/**
 * Sessions, transactions and one command per kind of statement, with the system tables. The package client is its
 * interface to protocols.
 */
package io.nyala.coordinator;
