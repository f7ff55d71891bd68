package io.nyala.metadata.fence;

import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.protocol.LogPositions;
import io.nyala.metadata.state.WitnessSet;
import io.nyala.rpc.Registration;
import io.nyala.rpc.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring the local state up to every sync commit that was acknowledged before the attempt began. It polls
 * the witnesses, and also reads the catalog if they are late or too few. Confined to the scheduler.
 */
final class FenceRound {
    private static final Duration CATALOG_READ_DELAY = Duration.ofMillis(300);

    private final FenceEnvironment environment;
    private final Scheduler scheduler;
    private final Set<FenceRule> rules;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private boolean catalogReadStarted;
    private @Nullable Throwable catalogError;
    private Poll poll;

    private enum PollState {
        COLLECTING,
        /** All witnesses have replied, but too few have caught up: the catalog is the better source if it answers. */
        AWAITING_CATALOG,
        CATCHING_UP,
        FAILED
    }

    private static final class Poll {
        final WitnessSet witnesses;
        PollState state = PollState.COLLECTING;
        int replyCount;
        int caughtUpCount;
        int emptyCount;
        int failureCount;
        String highestName = "";
        LogPosition highestPosition = LogPosition.getDefaultInstance();

        Poll(WitnessSet witnesses) {
            this.witnesses = witnesses;
        }
    }

    FenceRound(FenceEnvironment environment, Scheduler scheduler, Set<FenceRule> rules) {
        this.environment = environment;
        this.scheduler = scheduler;
        this.rules = rules;
        this.poll = new Poll(environment.getState().getWitnesses());
    }

    /** The result completes on the scheduler. */
    CompletableFuture<Void> start() {
        Registration timer = scheduler.schedule(CATALOG_READ_DELAY, this::readCatalog);
        result.whenComplete((_, _) -> timer.close());
        sendPoll(poll);
        return result;
    }

    private void sendPoll(Poll newPoll) {
        poll = newPoll;
        if (newPoll.witnesses.names().isEmpty()) {
            failPoll(newPoll);
        }
        for (String name : newPoll.witnesses.names()) {
            environment.pollWitness(name).whenCompleteAsync((reply, _) -> handleReply(newPoll, name, reply), scheduler);
        }
    }

    private void handleReply(Poll target, String name, @Nullable WitnessReply reply) {
        if (target.state != PollState.COLLECTING || result.isDone()) {
            return;
        }
        if (reply == null) {
            target.failureCount++;
        } else {
            target.replyCount++;
            target.emptyCount += reply.getPosition().getVersion() == 0 ? 1 : 0;
            target.caughtUpCount += reply.getCaughtUp() || !rules.contains(FenceRule.CATCH_UP_AFTER_RESTART) ? 1 : 0;
            if (LogPositions.ORDER.compare(reply.getPosition(), target.highestPosition) > 0) {
                target.highestName = name;
                target.highestPosition = reply.getPosition();
            }
        }
        List<String> names = target.witnesses.names();
        int pendingCount = names.size() - target.replyCount - target.failureCount;
        if (target.caughtUpCount >= WitnessSet.getReadQuorum(names)) {
            catchUp(target);
        } else if (target.emptyCount >= WitnessSet.getMajority(names)
                || (names.size() == 1 && environment.countWorkers() > 1)) {
            // Empty disks may have been the only ones with a commit, and one old disk could hide that a lone witness
            // has been joined by others.
            failPoll(target);
        } else if (target.replyCount == names.size() && catalogError == null && environment.mayReachCatalog()) {
            target.state = PollState.AWAITING_CATALOG;
            readCatalog();
        } else if (target.replyCount == names.size()) {
            catchUp(target);
        } else if (target.failureCount > 0 && target.caughtUpCount + pendingCount < WitnessSet.getReadQuorum(names)) {
            failPoll(target);
        }
    }

    private void catchUp(Poll target) {
        target.state = PollState.CATCHING_UP;
        if (!LogPositions.isBehind(environment.getState(), target.highestPosition)) {
            finishPoll(target);
            return;
        }
        environment
                .catchUpFromWitness(target.highestName, target.highestPosition)
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error == null) {
                                finishPoll(target);
                            } else {
                                failPoll(target);
                            }
                        },
                        scheduler);
    }

    private void finishPoll(Poll target) {
        WitnessSet witnesses = environment.getState().getWitnesses();
        boolean sameSet = witnesses.sinceVersion() == target.witnesses.sinceVersion()
                && witnesses.names().equals(target.witnesses.names());
        if (sameSet || !rules.contains(FenceRule.REPEAT_POLL_ON_NEW_SET)) {
            result.complete(null);
        } else if (!result.isDone()) {
            sendPoll(new Poll(witnesses));
        }
    }

    private void failPoll(Poll target) {
        target.state = PollState.FAILED;
        if (catalogError != null) {
            result.completeExceptionally(catalogError);
        }
        readCatalog();
    }

    private void readCatalog() {
        if (catalogReadStarted) {
            return;
        }
        catalogReadStarted = true;
        environment
                .catchUpFromCatalog()
                .whenCompleteAsync(
                        (_, error) -> {
                            catalogError = error;
                            if (error == null) {
                                result.complete(null);
                            } else if (poll.state == PollState.AWAITING_CATALOG) {
                                catchUp(poll);
                            } else if (poll.state == PollState.FAILED) {
                                result.completeExceptionally(error);
                            }
                        },
                        scheduler);
    }
}
