package io.nyala.function.registry;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;

/** One name and parameter list of a Declaration. If isVariadic, the last parameter occurs once or more. */
public record Overload(
        String name, List<TypePattern> parameters, boolean isVariadic, TypePattern result, Declaration declaration) {
    TypePattern getParameter(int argumentIndex) {
        return parameters.get(Math.min(argumentIndex, parameters.size() - 1));
    }

    boolean acceptsArgumentCount(int argumentCount) {
        return isVariadic ? argumentCount >= parameters.size() : argumentCount == parameters.size();
    }

    /** Whether a resolved call with argumentTypes can refer to this overload. */
    boolean matchesTypes(List<DataType> argumentTypes) {
        boolean isMatch = acceptsArgumentCount(argumentTypes.size());
        for (int index = 0; isMatch && index < argumentTypes.size(); index++) {
            isMatch = getParameter(index).matchesType(argumentTypes.get(index));
        }
        return isMatch && bindsOneArrayDepth(argumentTypes);
    }

    /** Tells T[] || T from T[] || T[] where T is itself an array. */
    private boolean bindsOneArrayDepth(List<DataType> argumentTypes) {
        int expectedDepth = -1;
        for (int index = 0; index < argumentTypes.size(); index++) {
            TypePattern.Form form = getParameter(index).form();
            if (form == TypePattern.Form.ELEMENT || form == TypePattern.Form.ARRAY) {
                int depth = countArrayLevels(argumentTypes.get(index)) - (form == TypePattern.Form.ARRAY ? 1 : 0);
                if (expectedDepth >= 0 && depth != expectedDepth) {
                    return false;
                }
                expectedDepth = depth;
            }
        }
        return true;
    }

    private static int countArrayLevels(DataType type) {
        return type.kind() == TypeKind.ARRAY ? 1 + countArrayLevels(type.getElementType()) : 0;
    }
}
