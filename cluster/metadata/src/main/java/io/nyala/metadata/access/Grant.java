package io.nyala.metadata.access;

/** One privilege on a schema or relation. granteeId is a role id or Role.PUBLIC_ID. */
public record Grant(int granteeId, Privilege privilege) {}
