package io.nyala.worker.exchange;

/** The message types of query execution. */
public final class MessageTypes {
    public static final int START = 100;
    public static final int REPORT = 101;
    public static final int CANCEL = 102;
    public static final int PROBE = 103;
    public static final int FRAME = 104;
    public static final int CREDIT = 105;
    public static final int LIST_QUERIES = 106;
    public static final int CANCEL_QUERY = 107;
    public static final int RELAY = 108;
    public static final int FRAME_BUNDLE = 109;

    private MessageTypes() {}
}
