package io.nyala.metadata.format;

/** An enum constant that stored formats identify by an explicit number. A tag is never changed or reused. */
public interface Tagged {
    int getTag();
}
