package io.nyala.topic;

import io.nyala.rpc.RpcTransport;

/** The topics of a cluster. Each owns five message types. */
public enum Topic {
    MEMBERSHIP(20),
    METADATA(25);

    final int subscribeType;
    final int updateType;
    final int acknowledgeType;
    final int fetchType;
    final int unsubscribeType;

    Topic(int firstMessageType) {
        subscribeType = firstMessageType;
        updateType = firstMessageType + 1;
        acknowledgeType = firstMessageType + 2;
        fetchType = firstMessageType + 3;
        unsubscribeType = firstMessageType + 4;
    }

    /** Returns the bytes of updates that transport has received, by subscription or by fetch. */
    public long getReceivedBytes(RpcTransport transport) {
        return transport.getReceivedBytes(updateType) + transport.getReceivedBytes(fetchType);
    }
}
