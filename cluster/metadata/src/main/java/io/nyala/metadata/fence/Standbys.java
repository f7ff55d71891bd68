package io.nyala.metadata.fence;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.stream.Stream;

/**
 * The workers besides the witnesses whose copies count when an operator replaces lost witnesses, and that a recovery therefore
 * asks. They change only together with the WitnessSet, so a majority of the witnesses knows them before they count.
 *
 * @param previousNames the standbys of WitnessSet.previousNames, while that is not empty
 */
public record Standbys(List<String> names, List<String> previousNames) {
    public static final Standbys NONE = new Standbys(List.of(), List.of());

    public static Standbys readFrom(MetadataState state) {
        ByteString value = state.getClusterExtensions().getValue(Extension.CLUSTER_STANDBYS);
        if (value.isEmpty()) {
            return NONE;
        }
        BinaryReader in = new BinaryReader(value);
        return new Standbys(in.readList(in::readString), in.readList(in::readString));
    }

    /** Returns the changes of one log entry that replaces the witnesses and the standbys of state. */
    public static List<Change> createChanges(
            MetadataState state, List<String> witnessNames, List<String> standbyNames) {
        ByteString value = new BinaryWriter()
                .writeFields(standbyNames, readFrom(state).names)
                .toBytes();
        return List.of(
                new Change.SetExtension(Change.SetExtension.CLUSTER_ID, Extension.CLUSTER_STANDBYS, value),
                new Operation.SetWitnesses(witnessNames));
    }

    /** Returns the workers that may hold an override of the current witnesses. */
    public List<String> listHolders(WitnessSet witnesses) {
        return Stream.concat(witnesses.names().stream(), names.stream())
                .distinct()
                .toList();
    }

    /** As listHolders, for the previous witnesses. Empty once their replacement is confirmed. */
    public List<String> listPreviousHolders(WitnessSet witnesses) {
        return witnesses.previousNames().isEmpty()
                ? List.of()
                : Stream.concat(witnesses.previousNames().stream(), previousNames.stream())
                        .distinct()
                        .toList();
    }
}
