package io.nyala.testing.harness;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the pattern switches that have a default branch, or an unconditional pattern, in compiled classes. */
final class SwitchDefaults {
    private SwitchDefaults() {}

    /**
     * Returns the methods with such a switch as "Class.method". A lambda counts as its enclosing method.
     *
     * @param typePattern matches the internal names of the sealed types whose nested classes are the case labels
     */
    static Set<String> findMethods(JavaClasses classes, String typePattern) {
        Set<String> methodNames = new TreeSet<>();
        for (JavaClass type : classes) {
            for (MethodModel method : readMethods(type)) {
                List<CodeElement> code =
                        method.code().map(body -> body.elementList()).orElse(List.of());
                if (IntStream.range(0, code.size())
                        .anyMatch(index -> isTypeSwitch(code.get(index), typePattern) && hasDefault(code, index))) {
                    String methodName = method.methodName().stringValue().replaceAll("lambda\\$(\\w+)\\$\\d+", "$1");
                    methodNames.add(type.getSimpleName() + "." + methodName);
                }
            }
        }
        return methodNames;
    }

    private static List<MethodModel> readMethods(JavaClass type) {
        try (InputStream input = type.getSource().orElseThrow().getUri().toURL().openStream()) {
            return ClassFile.of().parse(input.readAllBytes()).methods();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isTypeSwitch(CodeElement element, String typePattern) {
        return element instanceof InvokeDynamicInstruction call
                && call.name().equalsString("typeSwitch")
                && call.bootstrapArgs().stream()
                        .anyMatch(label -> label instanceof ClassDesc labelType
                                && labelType.descriptorString().matches("L(" + typePattern + ")\\$.*"));
    }

    /** The default target of an exhaustive switch creates a MatchException. */
    private static boolean hasDefault(List<CodeElement> code, int callIndex) {
        Label defaultTarget = switch (findInstruction(code, callIndex + 1)) {
            case TableSwitchInstruction table -> table.defaultTarget();
            case LookupSwitchInstruction lookup -> lookup.defaultTarget();
            case Instruction other -> throw new IllegalStateException("typeSwitch is followed by " + other);
        };
        int targetIndex = IntStream.range(0, code.size())
                .filter(index -> code.get(index) instanceof LabelTarget target
                        && target.label().equals(defaultTarget))
                .findFirst()
                .orElseThrow();
        return !(findInstruction(code, targetIndex) instanceof NewObjectInstruction creation
                && creation.className().name().equalsString("java/lang/MatchException"));
    }

    private static Instruction findInstruction(List<CodeElement> code, int startIndex) {
        return (Instruction) code.stream()
                .skip(startIndex)
                .filter(Instruction.class::isInstance)
                .findFirst()
                .orElseThrow();
    }
}
