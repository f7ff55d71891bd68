package io.nyala.function.evaluator;

import io.nyala.vector.Vector;

/** A compiled expression. */
interface ValueNode {
    /** Returns one value per row of frame. */
    Vector evaluateFrame(Frame frame);
}
