package io.nyala.parser.ast;

import java.util.List;

/**
 * A type as written.
 *
 * @param name the name in pg_type: the parser maps keyword spellings, such as DOUBLE PRECISION to float8
 * @param intervalFields the field range of an INTERVAL type, such as [day, hour]; otherwise empty
 * @param children the field types of a struct, the key and value types of a map, or the element type of array(...)
 */
public record TypeName(
        String name,
        List<Integer> modifiers,
        List<String> intervalFields,
        boolean isArray,
        int position,
        List<TypeName> children,
        List<String> fieldNames) {
    public TypeName(String name, List<Integer> modifiers, List<String> intervalFields, boolean isArray, int position) {
        this(name, modifiers, intervalFields, isArray, position, List.of(), List.of());
    }

    public TypeName(String name, int position) {
        this(name, List.of(), List.of(), false, position);
    }

    /** @param name struct, map or array */
    public static TypeName ofNested(String name, List<TypeName> children, List<String> fieldNames, int position) {
        return new TypeName(name, List.of(), List.of(), false, position, children, fieldNames);
    }
}
