package io.nyala.function.evaluator;

import io.nyala.function.column.Vectors;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;

/** Applies a kernel. If all arguments of a call that is not volatile are constant, the kernel computes one row. */
record CallNode(ScalarKernel kernel, Operand[] operands, boolean isVolatile) implements ValueNode {
    @Override
    public Vector evaluateFrame(Frame frame) {
        Vector[] values = new Vector[operands.length];
        boolean isConstant = !isVolatile;
        for (int index = 0; index < operands.length; index++) {
            values[index] = operands[index].evaluateFrame(frame);
            isConstant &= values[index] instanceof ConstantVector;
        }
        FlatVector[] arguments = new FlatVector[operands.length];
        for (int index = 0; index < operands.length; index++) {
            arguments[index] = isConstant
                    ? Vectors.truncateVector(((ConstantVector) values[index]).value(), 1)
                    : operands[index].flattenVector(values[index]);
        }
        return isConstant
                ? new ConstantVector(kernel.evaluateRows(arguments, 1), frame.getRowCount())
                : kernel.evaluateRows(arguments, frame.getRowCount());
    }
}
