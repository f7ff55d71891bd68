package io.nyala.function.library;

import io.nyala.function.registry.FunctionLibrary;
import io.nyala.function.registry.Overload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The functions of every FunctionFamily. A family is declared when one of its names is first used. */
public final class BuiltInLibrary implements FunctionLibrary {
    @Override
    public List<String> getNames() {
        return Arrays.stream(FunctionFamily.values())
                .flatMap(family -> family.getNames().stream())
                .toList();
    }

    @Override
    public List<Overload> findOverloads(String name) {
        List<Overload> overloads = new ArrayList<>();
        for (FunctionFamily family : FunctionFamily.values()) {
            if (family.containsName(name)) {
                overloads.addAll(family.getDeclarations().getOverloads(name));
            }
        }
        return overloads;
    }
}
