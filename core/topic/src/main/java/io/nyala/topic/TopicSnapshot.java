package io.nyala.topic;

import com.google.protobuf.ByteString;

/** The state of a topic at version, for a subscriber that the log cannot serve. */
public record TopicSnapshot(long version, ByteString payload) {}
