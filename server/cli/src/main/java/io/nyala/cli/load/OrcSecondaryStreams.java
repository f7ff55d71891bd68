package io.nyala.cli.load;

import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.orc.OrcColumn;
import io.trino.orc.OrcDataSource;
import io.trino.orc.OrcDecompressor;
import io.trino.orc.OrcPredicate;
import io.trino.orc.OrcReader;
import io.trino.orc.OrcReaderOptions;
import io.trino.orc.RowGroup;
import io.trino.orc.Stripe;
import io.trino.orc.StripeReader;
import io.trino.orc.metadata.OrcMetadataReader;
import io.trino.orc.metadata.PostScript;
import io.trino.orc.metadata.Stream.StreamKind;
import io.trino.orc.metadata.StripeInformation;
import io.trino.orc.stream.LongInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Reads the nanoseconds of timestamps and the scales of decimals, in step with the pages of the library's record reader, which
 * does not show them. Confined to one thread.
 */
final class OrcSecondaryStreams {
    private final OrcDataSource source;
    private final OrcReader reader;
    private final OrcReaderOptions options;
    private final Iterator<StripeInformation> stripes;
    private final Map<OrcColumn, @Nullable LongInputStream> streamsByColumn = new HashMap<>();
    private Iterator<RowGroup> rowGroups = Collections.emptyIterator();
    private long remainingRowCount;
    private ZoneId writerZone = ZoneOffset.UTC;
    private TimeZone legacyWriterZone = TimeZone.getTimeZone(writerZone);

    OrcSecondaryStreams(OrcDataSource source, OrcReader reader, OrcReaderOptions options) {
        this.source = source;
        this.reader = reader;
        this.options = options;
        stripes = reader.getFooter().getStripes().iterator();
    }

    /** Must precede the first page. */
    void addColumn(OrcColumn column) {
        streamsByColumn.put(column, null);
    }

    /** A page lies within one row group. */
    void startPage(int rowCount) throws IOException {
        while (remainingRowCount == 0 && !streamsByColumn.isEmpty()) {
            if (!rowGroups.hasNext()) {
                openStripe(stripes.next());
                continue;
            }
            RowGroup rowGroup = rowGroups.next();
            remainingRowCount = rowGroup.getRowCount();
            for (Map.Entry<OrcColumn, @Nullable LongInputStream> entry : streamsByColumn.entrySet()) {
                entry.setValue(rowGroup.getStreamSources()
                        .getInputStreamSource(entry.getKey(), StreamKind.SECONDARY, LongInputStream.class)
                        .openStream());
            }
        }
        remainingRowCount -= rowCount;
    }

    /** Returns the entry for the next value of column that is not NULL. */
    long readNextEntry(OrcColumn column) {
        try {
            return Objects.requireNonNull(streamsByColumn.get(column), "a SECONDARY stream is missing")
                    .next();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ZoneId getWriterZone() {
        return writerZone;
    }

    /** Returns the offset of the writer's zone at an instant. */
    int getOffsetSeconds(long epochSecond, boolean usesLegacyRules) {
        return usesLegacyRules
                ? legacyWriterZone.getOffset(Math.multiplyExact(epochSecond, 1000)) / 1000
                : writerZone
                        .getRules()
                        .getOffset(Instant.ofEpochSecond(epochSecond))
                        .getTotalSeconds();
    }

    private void openStripe(StripeInformation information) throws IOException {
        Stripe stripe = new StripeReader(
                        source,
                        ZoneOffset.UTC,
                        OrcDecompressor.createOrcDecompressor(
                                source.getId(), reader.getCompressionKind(), reader.getBufferSize()),
                        reader.getFooter().getTypes(),
                        streamsByColumn.keySet(),
                        reader.getFooter().getRowsInRowGroup(),
                        OrcPredicate.TRUE,
                        PostScript.HiveWriterVersion.ORIGINAL,
                        new OrcMetadataReader(options),
                        Optional.empty())
                .readStripe(information, AggregatedMemoryContext.newSimpleAggregatedMemoryContext());
        rowGroups = stripe.getRowGroups().iterator();
        writerZone = stripe.getFileTimeZone();
        legacyWriterZone = TimeZone.getTimeZone(writerZone);
    }
}
