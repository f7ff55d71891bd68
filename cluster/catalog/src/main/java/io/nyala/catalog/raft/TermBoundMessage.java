package io.nyala.catalog.raft;

import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The content of a log entry that the server of division appends only in term. */
record TermBoundMessage(ByteString content, DivisionInfo division, long term) implements Message {
    /** Call from StateMachine.preAppendTransaction, which Ratis runs under the lock that guards the term. */
    static void checkTerm(TransactionContext transaction) throws StateMachineException {
        if (transaction.getClientRequest().getMessage() instanceof TermBoundMessage message
                && message.division.getCurrentTerm() != message.term) {
            throw new StateMachineException("the entry's term " + message.term + " has ended", false);
        }
    }

    @Override
    public ByteString getContent() {
        return content;
    }
}
