package io.nyala.catalog.state;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.LoadLabels;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.ProducerSequences;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides the outcome of one commit request. Deterministic, since every replica runs it on every log entry. */
final class CommitProcessor {
    private static final Logger LOG = LoggerFactory.getLogger(CommitProcessor.class);

    private final MetadataState base;
    private final SketchStore baseSketches;
    private final int featureLevel;
    private final boolean usesInitialHashes;
    private final CommitRequest request;

    /** @param version null if the request changed nothing */
    record Outcome(CommitResponse response, MetadataEditor.@Nullable Result version, SketchStore sketches) {}

    /** @param usesInitialHashes as in SketchStore.recordChange */
    CommitProcessor(
            MetadataState base,
            SketchStore baseSketches,
            int featureLevel,
            boolean usesInitialHashes,
            CommitRequest request) {
        this.usesInitialHashes = usesInitialHashes;
        this.featureLevel = featureLevel;
        this.base = base;
        this.baseSketches = baseSketches;
        this.request = request;
    }

    Outcome processCommit() {
        try {
            return findEarlierOutcome()
                    .map(response -> new Outcome(response, null, baseSketches))
                    .orElseGet(this::applyChanges);
        } catch (CorruptBlobException e) {
            throw e;
        } catch (RuntimeException e) {
            NyalaException error = NyalaException.from(e);
            if (error.hasKind(ErrorKind.BUG)) {
                LOG.error("Rejecting a commit after an internal error", e);
            }
            MetadataEditor editor = new MetadataEditor(base);
            // A copy that was sent earlier may still arrive, and must not succeed after this one is reported as failed.
            if (request.getRetry() && request.getCommitId() != 0) {
                editor.applyChange(new Operation.RecordCommitId(-request.getCommitId()));
            }
            return finishUnapplied(editor, createRejection(error));
        }
    }

    private Optional<CommitResponse> findEarlierOutcome() {
        if (request.getCommitId() == 0) {
            return Optional.empty();
        }
        if (request.getRetry() && !base.remembersCommitsAfter(request.getSenderVersion())) {
            throw new NyalaException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the commit was first sent at metadata version " + request.getSenderVersion()
                            + ", which is too old to tell whether it took effect");
        }
        OptionalLong version = base.findCommitVersion(request.getCommitId(), request.getSenderVersion());
        if (version.isPresent()) {
            return Optional.of(createResponse(CommitResponse.Outcome.OUTCOME_APPLIED)
                    .setVersion(version.getAsLong())
                    .build());
        }
        return base.findCommitVersion(-request.getCommitId(), request.getSenderVersion())
                        .isPresent()
                ? Optional.of(createRejection(new NyalaException(
                                SqlState.SERIALIZATION_FAILURE,
                                "the commit was rejected during a failover of the catalog service"))
                        .build())
                : Optional.empty();
    }

    private Outcome applyChanges() {
        List<Change> changes = ChangeReader.decodeChanges(request.getChanges());
        MetadataEditor editor = new MetadataEditor(base, featureLevel);
        if (changes.isEmpty()) {
            return finishUnapplied(editor, createResponse(CommitResponse.Outcome.OUTCOME_APPLIED));
        }
        if (changes.stream()
                .anyMatch(change -> (change instanceof Change.RecordLabel label && LoadLabels.isRepeated(base, label))
                        || (change instanceof Change.RecordSequence record
                                && ProducerSequences.isRepeated(base, record)))) {
            return finishUnapplied(editor, createResponse(CommitResponse.Outcome.OUTCOME_DUPLICATE_LABEL));
        }
        SketchStore sketches = baseSketches;
        Set<Long> writeIds = new TreeSet<>(request.getWriteIdsList());
        for (Change change : changes) {
            editor.applyChange(change);
            sketches = sketches.recordChange(change, editor, usesInitialHashes);
            change.listNewFiles().forEach(file -> writeIds.add(FileIds.getWriteId(file.fileId())));
        }
        writeIds.forEach(writeId -> editor.applyChange(new Operation.CloseWrite(writeId)));
        if (request.getCommitId() != 0) {
            editor.applyChange(new Operation.RecordCommitId(request.getCommitId()));
        }
        MetadataEditor.Result version = editor.finish();
        return new Outcome(
                createResponse(CommitResponse.Outcome.OUTCOME_APPLIED)
                        .setVersion(version.state().getVersion())
                        .build(),
                version,
                sketches);
    }

    /** Aborts the request's writes that are still open. */
    private Outcome finishUnapplied(MetadataEditor editor, CommitResponse.Builder response) {
        request.getWriteIdsList().stream()
                .distinct()
                .filter(base.getOpenWrites()::containsKey)
                .forEach(writeId -> editor.applyChange(new Operation.CloseWrite(writeId)));
        return new Outcome(response.build(), editor.getOperations().isEmpty() ? null : editor.finish(), baseSketches);
    }

    private CommitResponse.Builder createResponse(CommitResponse.Outcome outcome) {
        return CommitResponse.newBuilder()
                .setOutcome(outcome)
                .setVersion(base.getVersion())
                .setFirstObjectId(base.getNextObjectId())
                .setFirstWriteId(base.getNextWriteId());
    }

    private CommitResponse.Builder createRejection(NyalaException error) {
        return createResponse(CommitResponse.Outcome.OUTCOME_REJECTED)
                .setSqlState(error.getSqlState().getCode())
                .setMessage(error.getMessage())
                .setHint(Objects.requireNonNullElse(error.getHint(), ""));
    }
}
