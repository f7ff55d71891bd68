package io.nyala.function.registry;

import java.util.List;

/**
 * The functions that FunctionCatalog looks up. Their definitions call the catalog and the expression compiler, so the
 * catalog loads the implementation as a service.
 */
public interface FunctionLibrary {
    /** A name may occur more than once. */
    List<String> getNames();

    /** Returns an empty list for an unknown name. */
    List<Overload> findOverloads(String name);
}
