package io.nyala.execution.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IndexLayoutTest {
    private static final String ZONE_NAME = "Test/Revised";

    private static final class RevisableRules extends ZoneRulesProvider {
        private final NavigableMap<String, ZoneRules> rulesByVersion =
                new TreeMap<>(Map.of("2026a", ZoneRules.of(ZoneOffset.ofHours(1))));

        @Override
        protected Set<String> provideZoneIds() {
            return Set.of(ZONE_NAME);
        }

        @Override
        protected @Nullable ZoneRules provideRules(String zoneId, boolean forCaching) {
            return forCaching ? null : rulesByVersion.lastEntry().getValue();
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
            return rulesByVersion;
        }
    }

    @Test
    void postingsOfHiveTimestampsDependOnTheRulesOfTheirZone() {
        RevisableRules provider = new RevisableRules();
        ZoneRulesProvider.registerProvider(provider);
        List<IndexSource> sources = listSources("zone=" + ZONE_NAME);
        List<IndexSource> legacySources = listSources("legacy-zone=" + ZONE_NAME);
        assertThat(listSources("zone=" + ZONE_NAME)).isEqualTo(sources);

        provider.rulesByVersion.put("2026b", ZoneRules.of(ZoneOffset.ofHours(2)));

        assertThat(listSources("zone=" + ZONE_NAME)).isNotEqualTo(sources);
        assertThat(listSources("legacy-zone=" + ZONE_NAME)).isNotEqualTo(legacySources);
        assertThat(listSources("zone=GMT+01:00")).hasSize(1);
    }

    private static List<IndexSource> listSources(String readOptions) {
        return IndexLayout.createLayout(1, 1, DataType.TIMESTAMP)
                .listSources(
                        new DataFile(1, 100, 10, 0, 1, 0, List.of()),
                        new ColumnMapping(Map.of(1, "at", ColumnMapping.getReadOptionsKey(1), readOptions)));
    }
}
