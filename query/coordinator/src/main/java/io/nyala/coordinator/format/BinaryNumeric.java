package io.nyala.coordinator.format;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** PostgreSQL's binary format of numeric: a weight, a sign, a display scale, and digits in base 10000. */
final class BinaryNumeric {
    private static final int GROUP_LENGTH = 4;
    private static final int NEGATIVE_SIGN = 0x4000;
    private static final int MAX_GROUP_COUNT = 1000;

    private BinaryNumeric() {}

    static void writeNumeric(BigDecimal value, OutputBuffer output) {
        int scale = Math.max(value.scale(), 0);
        int fractionGroupCount = Math.ceilDiv(scale, GROUP_LENGTH);
        String digits =
                value.abs().movePointRight(fractionGroupCount * GROUP_LENGTH).toPlainString();
        int[] groups = new int[value.signum() == 0 ? 0 : Math.ceilDiv(digits.length(), GROUP_LENGTH)];
        for (int index = 0; index < groups.length; index++) {
            int end = digits.length() - (groups.length - 1 - index) * GROUP_LENGTH;
            groups[index] = Integer.parseInt(digits, Math.max(0, end - GROUP_LENGTH), end, 10);
        }
        int groupCount = groups.length;
        while (groupCount > 0 && groups[groupCount - 1] == 0) {
            groupCount--;
        }
        output.writeShort(groupCount);
        output.writeShort(groupCount == 0 ? 0 : groups.length - fractionGroupCount - 1);
        output.writeShort(value.signum() < 0 ? NEGATIVE_SIGN : 0);
        output.writeShort(scale);
        for (int index = 0; index < groupCount; index++) {
            output.writeShort(groups[index]);
        }
    }

    static BigDecimal readNumeric(ByteBuffer input) {
        int groupCount = Short.toUnsignedInt(input.getShort());
        int weight = input.getShort();
        int sign = Short.toUnsignedInt(input.getShort());
        int scale = Short.toUnsignedInt(input.getShort());
        if (sign != 0 && sign != NEGATIVE_SIGN) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "numeric NaN and infinity are not supported");
        }
        if (Math.max(Math.max(groupCount, Math.abs(weight)), scale / GROUP_LENGTH) > MAX_GROUP_COUNT) {
            throw new NyalaException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
        }
        BigDecimal digits = BigDecimal.ZERO;
        for (int index = 0; index < groupCount; index++) {
            int group = input.getShort();
            if (group < 0 || group > 9999) {
                throw new NyalaException(
                        SqlState.INVALID_BINARY_REPRESENTATION, "invalid digit in external \"numeric\" value");
            }
            digits = digits.movePointRight(GROUP_LENGTH).add(BigDecimal.valueOf(group));
        }
        BigDecimal value = digits.scaleByPowerOfTen((weight + 1 - groupCount) * GROUP_LENGTH)
                .setScale(scale, RoundingMode.DOWN);
        return sign == 0 ? value : value.negate();
    }
}
