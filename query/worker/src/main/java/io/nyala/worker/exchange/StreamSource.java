package io.nyala.worker.exchange;

import io.nyala.worker.proto.BackupSpec;
import io.nyala.worker.proto.RelayGroup;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of one fragment's streams on this node.
 *
 * @param senderIndex the node whose output this is; for a backup scan, the node that it may replace
 * @param senderCount the number of nodes of the fragment that share a receiver's buffer
 * @param isReplaceable whether backup scans may replace the output
 * @param backup null unless this is a backup scan
 * @param relayGroup null if all streams are sent directly
 */
public record StreamSource(
        long attemptId,
        int fragmentId,
        int senderIndex,
        int senderCount,
        FileTally files,
        boolean isReplaceable,
        @Nullable BackupSpec backup,
        @Nullable RelayGroup relayGroup) {}
