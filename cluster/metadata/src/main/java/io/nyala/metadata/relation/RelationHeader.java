package io.nyala.metadata.relation;

/**
 * What tables and views have in common.
 *
 * @param id unique among all objects; serves as the OID
 */
public record RelationHeader(int id, int schemaId, String name, int ownerId) {}
