package io.nyala.plan;

import java.util.HashMap;
import java.util.Map;

/** Experiment parameters of the current statement, from application_name. */
public final class Tune {
    private static final ThreadLocal<Map<String, Double>> VALUES = ThreadLocal.withInitial(Map::of);

    private Tune() {}

    public static void set(String text) {
        Map<String, Double> values = new HashMap<>();
        for (String pair : text.split("/", -1)) {
            int index = pair.indexOf(':');
            if (index > 0 && text.startsWith("t/")) {
                values.put(pair.substring(0, index), Double.parseDouble(pair.substring(index + 1)));
            }
        }
        VALUES.set(values);
    }

    public static double get(String name, double defaultValue) {
        return VALUES.get().getOrDefault(name, defaultValue);
    }
}
