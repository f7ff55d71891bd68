package io.nyala.metadata.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.epoch.WitnessSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group of nodes is written as the first letters of their RecoveryStates. */
class RecoveryRuleTest {
    private static final String STATE_LETTERS = "SERC";

    @ParameterizedTest
    @CsvSource({
        "SSS, CCCSS, ''",
        "SSS, CCCRS, ''",
        "SSS, RRRRR, ''",
        "SSS, RRR, catalog-0 catalog-1 catalog-2",
        "CRS, CCCCC, ''",
        "CCS, SSSSS, ''",
        "EEE, CCCCC, ''",
        "EEE, RSS, worker-1 worker-2",
        "RRR, RRR, ''",
        "RRS, RRRRS, ''",
        "RRS, RRS, catalog-2 worker-2",
    })
    void namesTheAwaitedNodes(String replicas, String witnesses, String expectedNames) {
        assertThat(String.join(" ", findAwaitedNodes(replicas, witnesses))).isEqualTo(expectedNames);
    }

    @Test
    void agreesWithAnEnumerationOfAllSetsOfHolders() {
        for (String replicas : Stream.concat(listGroups(1), listGroups(3)).toList()) {
            IntStream.rangeClosed(0, 5)
                    .boxed()
                    .flatMap(RecoveryRuleTest::listGroups)
                    .forEach(witnesses -> {
                        boolean hasEvidence = listMajorities(replicas)
                                .flatMap(first -> listMajorities(witnesses).map(first::concat))
                                .allMatch(holders -> holders.contains("C")
                                        || holders.replaceAll("[^R]", "").length() >= 3
                                        || !holders.contains("S"));
                        assertThat(findAwaitedNodes(replicas, witnesses).isEmpty())
                                .as("%s %s", replicas, witnesses)
                                .isEqualTo(hasEvidence);
                    });
        }
    }

    @Test
    void unconfirmedChangeNeedsEvidenceFromBothSets() {
        WitnessSet witnesses = new WitnessSet(List.of("a", "d", "e"), 7, List.of("a", "b", "c"));
        assertThat(RecoveryRule.findAwaitedNodes(
                        nameStates("catalog-", "S"),
                        witnesses,
                        name -> "ade".contains(name) ? RecoveryState.CONTINUOUS : RecoveryState.SILENT))
                .containsExactly("catalog-0", "b", "c");
    }

    private static List<String> findAwaitedNodes(String replicas, String witnesses) {
        Map<String, RecoveryState> witnessStates = nameStates("worker-", witnesses);
        return RecoveryRule.findAwaitedNodes(
                nameStates("catalog-", replicas),
                new WitnessSet(List.copyOf(witnessStates.keySet()), 1, List.of()),
                name -> witnessStates.getOrDefault(name, RecoveryState.SILENT));
    }

    private static Map<String, RecoveryState> nameStates(String prefix, String group) {
        Map<String, RecoveryState> states = new LinkedHashMap<>();
        group.chars()
                .forEach(letter ->
                        states.put(prefix + states.size(), RecoveryState.values()[STATE_LETTERS.indexOf(letter)]));
        return states;
    }

    private static Stream<String> listGroups(int size) {
        return size == 0
                ? Stream.of("")
                : listGroups(size - 1)
                        .flatMap(group -> STATE_LETTERS.chars().mapToObj(letter -> group + (char) letter));
    }

    private static Stream<String> listMajorities(String group) {
        return IntStream.range(0, 1 << group.length())
                .filter(mask -> Integer.bitCount(mask) == Math.min(group.length(), group.length() / 2 + 1))
                .mapToObj(mask -> IntStream.range(0, group.length())
                        .filter(index -> (mask >> index & 1) == 1)
                        .mapToObj(index -> group.substring(index, index + 1))
                        .reduce("", String::concat));
    }
}
