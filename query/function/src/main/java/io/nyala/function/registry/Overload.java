package io.nyala.function.registry;

import io.nyala.vector.DataType;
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
        return isMatch;
    }
}
