package io.nyala.topic;

import io.nyala.rpc.RpcTransport;

/** The topics of a cluster. Each owns five message types. */
public enum Topic {
    MEMBERSHIP(20, 20_000),
    /** A query obtains the versions that it needs through the visibility fence, so it does not wait for a round. */
    METADATA(25, 2_500);

    final int subscribeType;
    final int updateType;
    final int acknowledgeType;
    final int fetchType;
    final int unsubscribeType;

    final long sustainedNanosPerMessage;

    /** @param sustainedMessageRate the messages a second that the rounds of a TopicPublisher exceed only in bursts */
    Topic(int firstMessageType, int sustainedMessageRate) {
        sustainedNanosPerMessage = 1_000_000_000 / sustainedMessageRate;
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
