package io.nyala.storage.importing;

import io.nyala.storage.local.Disk;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.proto.ImportLink;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Chooses the disks of imported files ahead of their parallel copying, so that consecutive partitions get different ones. */
final class ImportPlacement {
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,19}");

    private ImportPlacement() {}

    /** Blocks. Returns the disk of each of links. */
    static List<Disk> chooseDisks(List<ImportLink> links, DiskSet disks, int placementGroup) {
        if (disks.getDisks().size() == 1) {
            return Collections.nCopies(links.size(), disks.getDisks().getFirst());
        }
        List<String> sortKeys = links.stream()
                .map(link -> padNumbers(link.getEntry().getPath()))
                .toList();
        Disk[] chosenDisks = new Disk[links.size()];
        IntStream.range(0, links.size())
                .boxed()
                .sorted(Comparator.comparing(sortKeys::get))
                .forEachOrdered(index -> chosenDisks[index] = disks.chooseDisk(0, placementGroup));
        return List.of(chosenDisks);
    }

    /** Makes day=9 sort before day=10. */
    private static String padNumbers(String path) {
        return NUMBER.matcher(path)
                .replaceAll(number -> "0".repeat(19 - number.group().length()) + number.group());
    }
}
