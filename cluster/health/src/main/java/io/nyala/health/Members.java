package io.nyala.health;

import io.nyala.health.proto.Member;
import io.nyala.health.proto.MemberState;
import io.nyala.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/** The rules for member records that the health service and the workers share. */
final class Members {
    private static final int EXACT_LOAD_LIMIT = 8;

    private Members() {}

    /**
     * Returns whether candidate holds an irreversible fact that known lacks: a later incarnation, or the death or the
     * draining of the same one. Such facts may be taken from any source, however stale.
     */
    static boolean supersedes(Member candidate, @Nullable Member known) {
        if (known == null || candidate.getIncarnation() != known.getIncarnation()) {
            return known == null || candidate.getIncarnation() > known.getIncarnation();
        }
        return !isDead(known) && (isDead(candidate) || (candidate.getDraining() && !known.getDraining()));
    }

    static boolean isDead(Member member) {
        return member.getState() == MemberState.MEMBER_STATE_DEAD;
    }

    static NodeAddress getAddress(Member member) {
        return new NodeAddress(member.getHost(), member.getPort());
    }

    /** Returns member without the suspicion and the slow flag, which hold only while the service asserts them. */
    static Member clearServiceFlags(Member member) {
        Member.Builder cleared = member.toBuilder().clearSlow();
        return (isDead(member) ? cleared : cleared.clearState()).build();
    }

    /** Keeps the three leading bits of load, so that small fluctuations cause no digest. */
    static byte encodeLoad(int load) {
        if (load < EXACT_LOAD_LIMIT) {
            return (byte) Math.max(0, load);
        }
        int shift = Integer.SIZE - Integer.numberOfLeadingZeros(load) - 3;
        return (byte) (4 * shift + (load >> shift));
    }

    static int decodeLoad(byte code) {
        return code < EXACT_LOAD_LIMIT ? code : (4 + code % 4) << (code / 4 - 1);
    }
}
