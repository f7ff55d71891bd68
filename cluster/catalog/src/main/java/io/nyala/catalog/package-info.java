/**
 * The catalog service, which orders commits in a Raft log, has the witnesses store them, and publishes them. After a
 * restart it serves only once no silent node can hold a later commit.
 */
package io.nyala.catalog;
