package io.nyala.function.datetime;

import static io.nyala.common.SqlState.DATETIME_FIELD_OVERFLOW;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import io.nyala.common.NyalaException;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.vector.type.Interval;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongSupplier;

/** The arithmetic of intervals. */
public final class Intervals {
    public static final Interval ZERO = new Interval(0, 0, 0);
    static final int DAYS_PER_MONTH = 30;
    private static final double SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    /** Reports an ArithmeticException of computation as an SQL error. */
    public static long computeExactly(LongSupplier computation) {
        try {
            return computation.getAsLong();
        } catch (ArithmeticException _) {
            throw createRangeError();
        }
    }

    public static Interval createInterval(long months, long days, long micros) {
        if (months != (int) months || days != (int) days || micros == Long.MIN_VALUE) {
            throw createRangeError();
        }
        return new Interval((int) months, (int) days, micros);
    }

    public static Interval addIntervals(Interval left, Interval right) {
        return createInterval(
                (long) left.months() + right.months(),
                (long) left.days() + right.days(),
                computeExactly(() -> Math.addExact(left.micros(), right.micros())));
    }

    public static Interval negateInterval(Interval value) {
        return createInterval(-(long) value.months(), -(long) value.days(), -value.micros());
    }

    public static Interval multiplyInterval(Interval value, double factor) {
        return scaleFields(value, field -> field * factor);
    }

    public static Interval divideInterval(Interval value, double divisor) {
        if (divisor == 0) {
            throw Integers.createDivisionByZeroError();
        }
        return scaleFields(value, field -> field / divisor);
    }

    /** Moves whole days of 24 hours from the microseconds to the days, and gives both one sign. */
    public static Interval justifyHours(Interval value) {
        long days = value.days() + value.micros() / MICROS_PER_DAY;
        long micros = value.micros() % MICROS_PER_DAY;
        int borrow = Long.signum(days) * Long.signum(micros) < 0 ? Long.signum(days) : 0;
        return createInterval(value.months(), days - borrow, micros + borrow * MICROS_PER_DAY);
    }

    /** Moves whole months of 30 days from the days to the months, and gives both one sign. */
    public static Interval justifyDays(Interval value) {
        long months = (long) value.months() + value.days() / DAYS_PER_MONTH;
        int days = value.days() % DAYS_PER_MONTH;
        int borrow = Long.signum(months) * days < 0 ? Long.signum(months) : 0;
        return createInterval(months - borrow, days + (long) borrow * DAYS_PER_MONTH, value.micros());
    }

    public static Interval justifyInterval(Interval value) {
        long days = (long) value.months() * DAYS_PER_MONTH + value.days() + value.micros() / MICROS_PER_DAY;
        long micros = value.micros() % MICROS_PER_DAY;
        int borrow = Long.signum(days) * Long.signum(micros) < 0 ? Long.signum(days) : 0;
        return createInterval(
                (days - borrow) / DAYS_PER_MONTH, (days - borrow) % DAYS_PER_MONTH, micros + borrow * MICROS_PER_DAY);
    }

    /** Rounds micros to 0 to 6 decimals of a second, half away from zero. */
    public static long roundSeconds(long micros, long decimalCount) {
        long unit = Decimals.getPowerOfTen(6 - (int) decimalCount);
        return computeExactly(() -> Math.addExact(micros, Long.signum(micros) * (unit / 2))) / unit * unit;
    }

    /** Rounds a number of microseconds. */
    public static long roundMicros(double micros) {
        if (!(Math.abs(micros) < 0x1p63)) {
            throw createRangeError();
        }
        return (long) Math.rint(micros);
    }

    /** Fractions of months become days, and fractions of days become microseconds, each rounded to six decimals. */
    private static Interval scaleFields(Interval value, DoubleUnaryOperator scaler) {
        if (value.months() == 0 && value.days() == 0) {
            return createInterval(0, 0, roundMicros(scaler.applyAsDouble((double) value.micros())));
        }
        double months = scaler.applyAsDouble(value.months());
        double days = scaler.applyAsDouble(value.days());
        if (!(months >= -0x1p31 && months < 0x1p31 && days >= -0x1p31 && days < 0x1p31)) {
            throw createRangeError();
        }
        double monthDays = roundSixDecimals((months - (int) months) * DAYS_PER_MONTH);
        double seconds = roundSixDecimals((days - (int) days + monthDays - (int) monthDays) * SECONDS_PER_DAY);
        int secondDays = (int) (seconds / SECONDS_PER_DAY);
        double micros = scaler.applyAsDouble((double) value.micros())
                + (seconds - secondDays * SECONDS_PER_DAY) * MICROS_PER_SECOND;
        return createInterval((int) months, (long) days + secondDays + (int) monthDays, roundMicros(micros));
    }

    private static double roundSixDecimals(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    private static NyalaException createRangeError() {
        return new NyalaException(DATETIME_FIELD_OVERFLOW, "interval out of range");
    }
}
