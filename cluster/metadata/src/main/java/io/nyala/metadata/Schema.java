package io.nyala.metadata;

/** A namespace of tables and views. */
public record Schema(int id, String name, int ownerId) {
    /** The id of the schema "public" that bootstrap creates, as in PostgreSQL. */
    public static final int PUBLIC_ID = 2200;
}
