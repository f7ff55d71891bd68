package io.nyala.health;

import com.google.protobuf.ByteString;
import io.nyala.health.proto.MemberList;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.topic.TopicSink;
import io.nyala.topic.TopicSnapshot;
import java.util.List;
import java.util.function.Consumer;

/** Decodes the membership topic, and keeps the position in it. Confined to the control loop. */
final class MembershipSink implements TopicSink {
    private final Consumer<MemberList> snapshotListener;
    private final Consumer<List<MemberList>> deltaListener;
    private long epoch;
    private long version;

    MembershipSink(Consumer<MemberList> snapshotListener, Consumer<List<MemberList>> deltaListener) {
        this.snapshotListener = snapshotListener;
        this.deltaListener = deltaListener;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public void applyDeltas(List<ByteString> deltas) {
        deltaListener.accept(deltas.stream().map(MembershipSink::parseList).toList());
        version += deltas.size();
    }

    @Override
    public void applySnapshot(long newEpoch, TopicSnapshot snapshot, NodeAddress sourceAddress) {
        epoch = newEpoch;
        version = snapshot.version();
        snapshotListener.accept(parseList(snapshot.payload()));
    }

    private static MemberList parseList(ByteString payload) {
        return Payloads.parse(MemberList.parser(), Payloads.wrap(payload));
    }
}
