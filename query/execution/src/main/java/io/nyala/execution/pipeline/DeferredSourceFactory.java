package io.nyala.execution.pipeline;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates its delegate when the pipeline starts, for a source that needs the results of earlier pipelines. */
public final class DeferredSourceFactory implements SourceFactory {
    private final Supplier<SourceFactory> factory;

    @GuardedBy("this")
    private @Nullable SourceFactory delegate;

    public DeferredSourceFactory(Supplier<SourceFactory> factory) {
        this.factory = factory;
    }

    @Override
    public int getUsefulInstanceCount() {
        return getDelegate().getUsefulInstanceCount();
    }

    @Override
    public boolean isOrdered() {
        return getDelegate().isOrdered();
    }

    @Override
    public Source createSource() {
        return getDelegate().createSource();
    }

    @Override
    public synchronized void close() {
        if (delegate != null) {
            delegate.close();
        }
    }

    private synchronized SourceFactory getDelegate() {
        if (delegate == null) {
            delegate = factory.get();
        }
        return delegate;
    }
}
