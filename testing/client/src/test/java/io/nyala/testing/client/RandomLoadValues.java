package io.nyala.testing.client;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The values and types of one column of a random load. Values are compared without any code of the product. */
final class RandomLoadValues {
    enum Family {
        NUMBER,
        TIME,
        TEXT
    }

    /**
     * @param content the boxed value of a Parquet column, or the text of a field
     * @param isEqualTo accepts the texts of the stored values that equal content
     */
    record Value(Object content, Predicate<String> isEqualTo) {
        @Override
        public String toString() {
            return content.getClass().getSimpleName() + " " + content;
        }
    }

    private final RandomGenerator random;
    private final Family family;

    RandomLoadValues(RandomGenerator random) {
        this.random = random;
        family = choose(Family.NUMBER, Family.NUMBER, Family.NUMBER, Family.TIME, Family.TIME, Family.TEXT);
    }

    Family getFamily() {
        return family;
    }

    String chooseColumnType() {
        return switch (family) {
            case NUMBER ->
                choose("smallint", "bigint", "real", "float8", "numeric", "numeric(12,2)", "numeric(38,10)", "text");
            case TIME -> choose("date", "time", "timestamp", "timestamp", "timestamptz", "timestamptz", "text");
            case TEXT -> choose("text", "varchar(3)", "varchar(6)");
        };
    }

    DataType chooseFileType() {
        return switch (family) {
            case NUMBER ->
                choose(
                        DataType.INTEGER,
                        DataType.BIGINT,
                        DataType.REAL,
                        DataType.DOUBLE,
                        DataType.ofNumeric(18, 3),
                        DataType.ofNumeric(38, 18),
                        DataType.TEXT);
            case TIME -> choose(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ, DataType.TEXT);
            case TEXT -> DataType.TEXT;
        };
    }

    Value createValue(DataType type) {
        return switch (family) {
            case NUMBER -> createNumber(type);
            case TIME -> createTime(type);
            case TEXT -> createText();
        };
    }

    private Value createNumber(DataType type) {
        int maxBitCount = switch (type.kind()) {
            case INTEGER -> 31;
            case NUMERIC -> type.precision() == 18 ? 48 : 63;
            default -> 63;
        };
        long unscaled = random.nextLong() >> (63 - Math.min(maxBitCount, choose(4, 4, 4, 10, 10, 25, 54, 63)));
        BigDecimal number = BigDecimal.valueOf(unscaled, type.kind().isInteger() ? 0 : choose(0, 0, 0, 1, 2, 3));
        return switch (type.kind()) {
            case INTEGER, BIGINT -> new Value(unscaled, text -> isSameNumber(text, number));
            case NUMERIC -> new Value(number.setScale(type.scale()), text -> isSameNumber(text, number));
            case REAL ->
                new Value(
                        (double) number.floatValue(),
                        text -> Double.parseDouble(text) == number.floatValue()
                                || isSameNumber(text, new BigDecimal(Float.toString(number.floatValue()))));
            case DOUBLE -> {
                double value = number.doubleValue() * choose(1.0, 1.0, 1.0, 1.1, 1e-9, 1e20);
                yield new Value(
                        value, text -> Double.parseDouble(text) == value || (double) Float.parseFloat(text) == value);
            }
            default -> {
                String field = choose(
                        number.toPlainString(),
                        number.toPlainString(),
                        number.setScale(number.scale() + 1).toPlainString(),
                        BigInteger.valueOf(unscaled) + "e-" + number.scale());
                yield new Value(field, text -> isSameNumber(text, number));
            }
        };
    }

    /** A float prints only its shortest digits, so its binary value is also compared, at the precision of expected. */
    private static boolean isSameNumber(String text, BigDecimal expected) {
        MathContext digits =
                new MathContext(expected.stripTrailingZeros().precision(), java.math.RoundingMode.HALF_EVEN);
        BigDecimal actual = new BigDecimal(text);
        boolean isShorter =
                actual.stripTrailingZeros().precision() <= digits.getPrecision() && digits.getPrecision() > 6;
        return actual.compareTo(expected) == 0
                || (isShorter
                        && (new BigDecimal(Double.parseDouble(text), digits).compareTo(expected) == 0
                                || new BigDecimal(Float.parseFloat(text), digits).compareTo(expected) == 0));
    }

    private Value createTime(DataType type) {
        long day = random.nextLong(-30_000, 40_000);
        long unitNanos = choose(86_400_000_000_000L, 86_400_000_000_000L, 1_000_000_000L, 1000L, 1L);
        Instant exact =
                Instant.ofEpochSecond(day * 86_400, random.nextLong(86_400_000_000_000L) / unitNanos * unitNanos);
        Instant instant = switch (type.kind()) {
            case DATE -> exact.truncatedTo(ChronoUnit.DAYS);
            case TEXT -> exact;
            default -> exact.truncatedTo(ChronoUnit.MICROS);
        };
        Object content = switch (type.kind()) {
            case DATE -> day;
            case TEXT ->
                choose(
                        LocalDateTime.ofInstant(instant, ZoneOffset.UTC).toString(),
                        LocalDateTime.ofInstant(instant, ZoneOffset.UTC)
                                .toString()
                                .replace("T00:00", "")
                                .replace('T', ' '),
                        instant.atOffset(ZoneOffset.ofHours(choose(0, -8, 9))).toString());
            default -> ChronoUnit.MICROS.between(Instant.EPOCH, instant);
        };
        if (content instanceof String field && field.matches(".{10}:.*")) {
            content = instant.toString();
        }
        return new Value(content, text -> parseInstant(text).equals(instant));
    }

    private static Instant parseInstant(String text) {
        String dateTime = text.length() == 10 ? text + "T00:00" : text.replace(' ', 'T');
        return OffsetDateTime.parse(dateTime.matches(".*T.*[-+Z].*") ? dateTime : dateTime + "Z")
                .toInstant();
    }

    private Value createText() {
        StringBuilder text = new StringBuilder();
        for (int length = random.nextInt(6); length > 0; length--) {
            text.append(choose("a", "b", " ", " ", ",", ";", "\"", "\n", "\r", "\t", "\\", "%", "+", "é", "😀"));
        }
        return new Value(text.toString(), text.toString()::equals);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private <T> T choose(T... choices) {
        return List.of(choices).get(random.nextInt(choices.length));
    }
}
