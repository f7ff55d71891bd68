package io.nyala.execution.filter;

import org.jspecify.annotations.Nullable;

/** A runtime filter whose minimum and maximum are held as ValueBounds. */
interface BoundedFilter extends RuntimeFilter {
    ValueBounds bounds();

    @Override
    default @Nullable Object getMinimum() {
        return bounds().minimum();
    }

    @Override
    default @Nullable Object getMaximum() {
        return bounds().maximum();
    }
}
