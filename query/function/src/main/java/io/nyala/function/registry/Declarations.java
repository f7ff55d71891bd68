package io.nyala.function.registry;

import io.nyala.function.kernel.PrimitiveKernels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;

/** Collects the functions of one family. */
public final class Declarations {
    private final List<Declaration> declarations = new ArrayList<>();
    private final Map<String, List<Overload>> overloadsByName = new HashMap<>();

    /**
     * Declares a function by a signature of the form "name alias(type, type?, type...) result for type type".
     *
     * <p>Types are written as TypePattern.parsePattern expects. A trailing "?" makes a parameter optional, and "..."
     * repeats it. The "for" clause declares one overload per listed type, which replaces the type N.
     */
    public Declaration declare(String signature, String description) {
        Declaration declaration = new Declaration(signature, description);
        declarations.add(declaration);
        int clauseStart = signature.indexOf(" for ");
        if (clauseStart < 0) {
            addOverloads(signature, declaration);
        } else {
            for (String type :
                    signature.substring(clauseStart + " for ".length()).split(" ", -1)) {
                addOverloads(signature.substring(0, clauseStart).replace("N", type), declaration);
            }
        }
        return declaration;
    }

    /** Declares a function that is not volatile, so that its calls can be copied, merged, folded and cached. */
    public Declaration declareStable(String signature, String description) {
        return declare(signature, description).markStable();
    }

    /** Declares a stable function of one double precision argument under names, which are separated by spaces. */
    public Declaration declareFloatFunction(String names, String description, DoubleUnaryOperator function) {
        Declaration declaration = declareStable(names + "(float8) float8", description);
        declaration.bindKernel(_ -> PrimitiveKernels.mapDoubles(function));
        return declaration;
    }

    public List<Declaration> getDeclarations() {
        return declarations;
    }

    public Set<String> getNames() {
        return overloadsByName.keySet();
    }

    public List<Overload> getOverloads(String name) {
        return overloadsByName.getOrDefault(name, List.of());
    }

    private void addOverloads(String signature, Declaration declaration) {
        int listStart = signature.indexOf('(');
        int listEnd = signature.indexOf(')');
        String list = signature.substring(listStart + 1, listEnd);
        List<TypePattern> parameters = new ArrayList<>();
        int requiredCount = 0;
        for (String parameter : list.isEmpty() ? new String[0] : list.split(",", -1)) {
            parameters.add(
                    TypePattern.parsePattern(parameter.strip().replace("?", "").replace("...", "")));
            requiredCount += parameter.endsWith("?") ? 0 : 1;
        }
        TypePattern result = TypePattern.parsePattern(signature.substring(listEnd + 2));
        for (String name : signature.substring(0, listStart).split(" ", -1)) {
            for (int count = requiredCount; count <= parameters.size(); count++) {
                boolean isVariadic = count == parameters.size() && list.contains("...");
                overloadsByName
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(new Overload(name, parameters.subList(0, count), isVariadic, result, declaration));
            }
        }
    }
}
