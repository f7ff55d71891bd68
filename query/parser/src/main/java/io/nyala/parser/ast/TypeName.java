package io.nyala.parser.ast;

import java.util.List;

/**
 * A type as written.
 *
 * @param name the name in pg_type: the parser maps keyword spellings, such as DOUBLE PRECISION to float8
 * @param intervalFields the field range of an INTERVAL type, such as [day, hour]; otherwise empty
 */
public record TypeName(
        String name, List<Integer> modifiers, List<String> intervalFields, boolean isArray, int position) {
    public TypeName(String name, int position) {
        this(name, List.of(), List.of(), false, position);
    }
}
