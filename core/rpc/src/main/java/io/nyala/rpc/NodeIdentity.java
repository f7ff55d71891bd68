package io.nyala.rpc;

/** One life of a named process. A later life has a higher incarnation; incarnations are positive. */
public record NodeIdentity(String name, long incarnation) {
    @Override
    public String toString() {
        return name + "#" + incarnation;
    }
}
