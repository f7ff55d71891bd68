package io.nyala.metadata.state;

import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.editing.ConflictDetector;

/** Creates and decides Change.Verify, for every kind of ReadKey. */
public final class ReadVerifier {
    private ReadVerifier() {}

    /** Returns the change that requires key to keep the value that it has in base. */
    public static Change.Verify createVerification(MetadataSnapshot base, ReadKey key) {
        long value = switch (key) {
            case DefinitionKey definition -> DefinitionVerifier.computeValue(base, definition);
            case ReadKey.Rows rows ->
                base.findTable(rows.tableId()).orElseThrow().countRows(rows.selection(), base.getFeatureLevel());
            case ReadKey.OtherTables _ -> 0;
            case ReadKey.AppendTarget target ->
                AppendVerifier.computeValue(base.findTable(target.tableId()).orElseThrow());
        };
        return new Change.Verify(key, value);
    }

    static void verifyRead(MetadataState state, Change.Verify change) {
        switch (change.key()) {
            case DefinitionKey key -> DefinitionVerifier.verifyDefinition(state, key, change.expectedValue());
            case ReadKey.Rows key -> new ConflictDetector(state.content).verifyRows(key, change.expectedValue());
            case ReadKey.OtherTables key -> new ConflictDetector(state.content).verifyTables(key);
            case ReadKey.AppendTarget key -> AppendVerifier.verifyAppend(state, key, change.expectedValue());
        }
    }
}
