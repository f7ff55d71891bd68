package io.nyala.function.datetime;

import java.util.List;

/** A date of the proleptic Gregorian calendar. Year 0 is 1 BC. The JIT removes the allocation in loops. */
public record CivilDate(int year, int month, int day) {
    /** 0001-01-01, in days since 1970. */
    public static final long FIRST_DAY_OF_COMMON_ERA = -719_162;

    public static final List<String> MONTH_NAMES = List.of(
            "January",
            "February",
            "March",
            "April",
            "May",
            "June",
            "July",
            "August",
            "September",
            "October",
            "November",
            "December");
    public static final List<String> DAY_NAMES =
            List.of("Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday");

    private static final long DAYS_PER_400_YEARS = 146_097;
    /** Years are counted from 1 March of year -BASE_YEARS, so that all terms are positive and a leap day comes last. */
    private static final long BASE_YEARS = 400_000_000;

    private static final long BASE_DAYS = BASE_YEARS / 400 * DAYS_PER_400_YEARS + 719_468;

    /** The years 1970 to 2059, as the year, month and day of each date in bits 9, 5 and 0. An entry is 0 until its first use. */
    private static final int[] PACKED_DATES = new int[1 << 15];

    public static CivilDate ofDays(long daysSince1970) {
        long packedDate =
                Long.compareUnsigned(daysSince1970, PACKED_DATES.length) < 0 ? PACKED_DATES[(int) daysSince1970] : 0;
        packedDate = packedDate == 0 ? computePackedDate(daysSince1970) : packedDate;
        return new CivilDate((int) (packedDate >> 9), (int) (packedDate >> 5) & 15, (int) packedDate & 31);
    }

    /** Racing threads store equal entries. */
    private static long computePackedDate(long daysSince1970) {
        long quarterDays = 4 * (daysSince1970 + BASE_DAYS) + 3;
        long century = quarterDays / DAYS_PER_400_YEARS;
        int quarterDaysOfCentury = (int) (quarterDays - century * DAYS_PER_400_YEARS) | 3;
        int yearOfCentury = quarterDaysOfCentury / 1461;
        int daysSinceMarch = (quarterDaysOfCentury - yearOfCentury * 1461) >>> 2;
        int monthsSinceMarch = (5 * daysSinceMarch + 2) / 153;
        int isNextYear = (9 - monthsSinceMarch) >>> 31;
        long year = 100 * century + yearOfCentury - BASE_YEARS + isNextYear;
        int month = monthsSinceMarch + 3 - 12 * isNextYear;
        long packedDate = year << 9 | month << 5 | (daysSinceMarch - (153 * monthsSinceMarch + 2) / 5 + 1);
        if (Long.compareUnsigned(daysSince1970, PACKED_DATES.length) < 0) {
            PACKED_DATES[(int) daysSince1970] = (int) packedDate;
        }
        return packedDate;
    }

    /** Returns the days since 1970. day may exceed the length of the month. */
    public static long countDays(long year, int month, int day) {
        int isEarlyMonth = (month - 3) >>> 31;
        long years = year + BASE_YEARS - isEarlyMonth;
        int monthsSinceMarch = month - 3 + 12 * isEarlyMonth;
        return 365 * years
                + years / 4
                - years / 100
                + years / 400
                + (153 * monthsSinceMarch + 2) / 5
                + day
                - 1
                - BASE_DAYS;
    }

    public static int getMonthLength(long year, int month) {
        if (month == 2) {
            return year % 4 == 0 && (year % 100 != 0 || year % 400 == 0) ? 29 : 28;
        }
        return 30 + ((month + (month >>> 3)) & 1);
    }

    public static boolean isValid(long year, long month, long day) {
        return Math.abs(year) < BASE_YEARS
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= getMonthLength(year, (int) month);
    }

    /** Returns 1 for Monday to 7 for Sunday. */
    public static int getIsoDayOfWeek(long daysSince1970) {
        return Math.floorMod(daysSince1970 + 3, 7) + 1;
    }

    /** Returns the ISO 8601 week-numbering year, which is the year of the week's Thursday. */
    public static int getIsoYear(long daysSince1970) {
        return ofDays(daysSince1970 + 4 - getIsoDayOfWeek(daysSince1970)).year;
    }

    public static int getIsoWeek(long daysSince1970) {
        return (int) (daysSince1970 - getIsoYearStart(getIsoYear(daysSince1970))) / 7 + 1;
    }

    /** Returns the Monday of week 1, in days since 1970. */
    public static long getIsoYearStart(long isoYear) {
        long fourthOfJanuary = countDays(isoYear, 1, 4);
        return fourthOfJanuary + 1 - getIsoDayOfWeek(fourthOfJanuary);
    }

    /** Returns the year in the numbering without year 0, where -1 is 1 BC. */
    public int getDisplayedYear() {
        return year > 0 ? year : year - 1;
    }

    public int getDayOfYear() {
        return (int) (countDays(year, month, day) - countDays(year, 1, 0));
    }
}
