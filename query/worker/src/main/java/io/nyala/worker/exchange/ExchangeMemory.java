package io.nyala.worker.exchange;

/** Connects the exchange of one worker to its memory budget. Thread-safe; no method blocks or fails. */
public interface ExchangeMemory {
    long MAX_INBOX_BYTES = 16 << 20;

    /** For a worker without a budget. */
    ExchangeMemory UNLIMITED = new ExchangeMemory() {
        @Override
        public void addBytes(long deltaBytes) {}

        @Override
        public long getInboxBytes() {
            return MAX_INBOX_BYTES;
        }
    };

    /** Charges batches that an inbox has received, or releases them if deltaBytes is negative. */
    void addBytes(long deltaBytes);

    /** Returns how much all senders of a new exchange may buffer in one inbox. */
    long getInboxBytes();
}
