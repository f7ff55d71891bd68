package io.nyala.common;

import java.util.Arrays;
import java.util.List;

/** The value of an option that lists column names, separated by commas. The value "*" stands for all columns. */
public final class NameLists {
    /** No identifier has a zero character. */
    private static final String ESCAPE = "\0";

    private NameLists() {}

    /** Returns name as one entry of a list, even if it has a comma or is an asterisk. */
    public static String escapeName(String name) {
        return name.equals("*") ? ESCAPE + name : name.replace(",", ESCAPE + ",");
    }

    public static List<String> splitNames(String list) {
        return Arrays.stream(list.split("(?<!" + ESCAPE + "),", -1))
                .map(name -> name.replace(ESCAPE, ""))
                .toList();
    }
}
