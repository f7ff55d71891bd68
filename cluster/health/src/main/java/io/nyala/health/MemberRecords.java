package io.nyala.health;

import io.nyala.health.proto.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about the other workers, from the membership topic, the stored view and the PeerHello messages of peers.
 * A record is replaced only by Members.supersedes or by the service's record of the same incarnation, so a restarted service
 * that knows nobody changes nothing. Confined to the control loop.
 */
final class MemberRecords {
    private final String localName;
    private final Consumer<Member> changeListener;
    private final SortedMap<String, Member> peers = new TreeMap<>();

    /** The service's list, which the codes of WorkerFigures follow. It may include the local worker. */
    private final SortedMap<String, Member> publishedMembers = new TreeMap<>();

    private boolean mayHaveUnpublishedRecords;

    /** @param changeListener receives each later record of a peer */
    MemberRecords(String localName, List<Member> storedMembers, Consumer<Member> changeListener) {
        this.localName = localName;
        this.changeListener = changeListener;
        storedMembers.forEach(member -> peers.put(member.getName(), member));
        peers.remove(localName);
    }

    Collection<Member> getPeers() {
        return peers.values();
    }

    /** Returns the default instance for an unknown name. */
    Member getPeer(String name) {
        return peers.getOrDefault(name, Member.getDefaultInstance());
    }

    @Nullable
    Member findPublishedLocalMember() {
        return publishedMembers.get(localName);
    }

    /** Takes the record that a peer has sent of itself, and returns whether it is new. */
    boolean acceptFromPeer(Member member) {
        if (member.getName().equals(localName) || !Members.supersedes(member, peers.get(member.getName()))) {
            return false;
        }
        putPeer(member);
        mayHaveUnpublishedRecords = true;
        return true;
    }

    /** Call before the members of a snapshot are accepted. */
    void clearPublished() {
        publishedMembers.clear();
        mayHaveUnpublishedRecords = true;
    }

    /** @param isLocal whether member describes the local worker */
    void acceptPublished(Member member, boolean isLocal) {
        publishedMembers.put(member.getName(), member);
        Member known = peers.get(member.getName());
        if (known != null && Members.supersedes(known, member)) {
            mayHaveUnpublishedRecords = true;
        } else if (!isLocal) {
            putPeer(member);
        }
    }

    /** Returns, once, the records that the service lacks, for example those of workers that died while it was down. */
    List<Member> takeUnpublishedRecords() {
        if (!mayHaveUnpublishedRecords) {
            return List.of();
        }
        mayHaveUnpublishedRecords = false;
        return peers.values().stream()
                .filter(member -> Members.supersedes(member, publishedMembers.get(member.getName())))
                .toList();
    }

    Set<String> getPublishedNames() {
        return publishedMembers.keySet();
    }

    /**
     * Returns a view without loads and calibrations.
     *
     * @param localMember null on a node that is no worker
     */
    MembershipView buildView(@Nullable Member localMember, PeerMonitor monitor) {
        List<WorkerInfo> workers = new ArrayList<>(peers.size() + 1);
        peers.forEach((name, member) -> workers.add(WorkerInfo.createFrom(
                monitor.isPeerConnecting(name)
                        ? member.toBuilder().setSlow(true).build()
                        : member,
                0,
                monitor.isReachable(name))));
        if (localMember != null) {
            Member published = findPublishedLocalMember();
            Member member = localMember.toBuilder()
                    .setSlow(published != null && published.getSlow())
                    .build();
            workers.add(WorkerInfo.createFrom(member, 0, true));
        }
        return new MembershipView(workers);
    }

    private void putPeer(Member member) {
        peers.put(member.getName(), member);
        changeListener.accept(member);
    }
}
