package io.nyala.health;

import io.nyala.health.proto.Member;
import io.nyala.health.proto.MemberState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;

/**
 * One worker in a membership view.
 *
 * @param load the worker's last reported load, rounded down to three significant bits; 0 while the health service
 *     is unreachable
 * @param slow a coordinator has recently reported it as late relative to its peers, or it is still connecting to them
 * @param draining it is about to stop: it still serves, but should get no new work
 */
public record WorkerInfo(
        String name,
        long incarnation,
        NodeAddress address,
        String rack,
        WorkerState state,
        int load,
        boolean slow,
        boolean draining) {
    /** Returns an idle, healthy worker. */
    public static WorkerInfo createAlive(String name, long incarnation, NodeAddress address, String rack) {
        return new WorkerInfo(name, incarnation, address, rack, WorkerState.ALIVE, 0, false, false);
    }

    static WorkerInfo createFrom(Member member, int load, boolean reachable) {
        WorkerState state = Members.isDead(member)
                ? WorkerState.DEAD
                : reachable && member.getState() == MemberState.MEMBER_STATE_ALIVE
                        ? WorkerState.ALIVE
                        : WorkerState.SUSPECT;
        return new WorkerInfo(
                member.getName(),
                member.getIncarnation(),
                Members.getAddress(member),
                member.getRack(),
                state,
                load,
                member.getSlow(),
                member.getDraining());
    }

    WorkerInfo withLoad(int newLoad) {
        return newLoad == load
                ? this
                : new WorkerInfo(name, incarnation, address, rack, state, newLoad, slow, draining);
    }

    /** Returns true if it is ALIVE and not draining. */
    public boolean isAvailable() {
        return state == WorkerState.ALIVE && !draining;
    }

    /** Returns the connection to this incarnation. */
    public Connection getConnection(RpcTransport transport, Lane lane) {
        return transport.getConnection(address, incarnation, lane);
    }
}
