package io.nyala.health;

import io.nyala.health.proto.Member;
import java.util.List;

/** Keeps a node's member records across restarts, so that it finds its peers while the health service is down. */
public interface ViewStore {
    /** Returns the last saved records, or none. */
    List<Member> loadMembers();

    /** Saves members without blocking the caller. A crash may lose the most recent calls. */
    void saveMembers(List<Member> members);
}
