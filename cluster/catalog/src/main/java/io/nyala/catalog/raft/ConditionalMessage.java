package io.nyala.catalog.raft;

import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The content of a log entry that the leader appends only if precondition still holds. */
record ConditionalMessage(ByteString content, BooleanSupplier precondition) implements Message {
    /** Call from StateMachine.preAppendTransaction, which Ratis runs under the lock that orders the entries. */
    static void checkPrecondition(TransactionContext transaction) throws StateMachineException {
        if (transaction.getClientRequest().getMessage() instanceof ConditionalMessage message
                && !message.precondition.getAsBoolean()) {
            throw new StateMachineException("the precondition of the entry no longer holds", false);
        }
    }

    @Override
    public ByteString getContent() {
        return content;
    }
}
