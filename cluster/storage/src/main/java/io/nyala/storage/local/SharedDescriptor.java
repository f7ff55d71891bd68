package io.nyala.storage.local;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;

/** A file descriptor that stays open, so that its number is not reused, until its reader and all running reads release it. */
final class SharedDescriptor extends AbstractReferenceCounted {
    final int number;

    SharedDescriptor(int number) {
        this.number = number;
    }

    @Override
    public ReferenceCounted touch(Object hint) {
        return this;
    }

    @Override
    protected void deallocate() {
        LinuxFiles.closeFile(number);
    }
}
