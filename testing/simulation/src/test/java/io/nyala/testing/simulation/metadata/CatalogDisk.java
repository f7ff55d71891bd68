package io.nyala.testing.simulation.metadata;

import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** What a catalog replica keeps across a restart. As with Ratis, that does not include the commit index. */
final class CatalogDisk {
    /** @param content null for the entry with which a leader begins its term */
    record Entry(long term, @Nullable CatalogEntry content) {}

    final List<Entry> entries = new ArrayList<>();
    final List<MetadataState> archivedStates = new ArrayList<>();
    long term;
    String votedFor = "";
    long clusterId;
    List<String> witnessNames = List.of();
    /** As SimulatedDisk.isCopy. */
    boolean isCopy;

    boolean incomplete = true;

    @Nullable
    MetadataState seed;

    CatalogDisk copy() {
        CatalogDisk copy = new CatalogDisk();
        copy.entries.addAll(entries);
        copy.term = term;
        copy.votedFor = votedFor;
        copy.clusterId = clusterId;
        copy.witnessNames = witnessNames;
        copy.incomplete = incomplete;
        copy.seed = seed;
        return copy;
    }

    void setLogAside() {
        entries.clear();
        term = 0;
        votedFor = "";
        incomplete = true;
    }

    /** Returns the term of the last of the first entryCount entries, or 0 if there is none. */
    long getTermBefore(int entryCount) {
        return entryCount == 0 ? 0 : entries.get(entryCount - 1).term();
    }

    TermIndex getLastEntry() {
        return TermIndex.valueOf(getTermBefore(entries.size()), entries.size() - 1);
    }
}
