package io.nyala.coordinator.format;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.List;

/** Whether each column is sent in binary format. No flag means text, and a single flag applies to all columns. */
public record ResultFormats(List<Boolean> binaryFlags) {
    public static final ResultFormats TEXT = new ResultFormats(List.of());
    public static final ResultFormats BINARY = new ResultFormats(List.of(true));

    public boolean isBinary(int columnIndex) {
        return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : columnIndex);
    }

    /** @param itemName what the flags apply to, in the plural */
    public void checkCount(int itemCount, String itemName) {
        if (binaryFlags.size() > 1 && binaryFlags.size() != itemCount) {
            throw new NyalaException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message has %d formats but %d %s".formatted(binaryFlags.size(), itemCount, itemName));
        }
    }
}
