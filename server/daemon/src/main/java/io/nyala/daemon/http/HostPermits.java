package io.nyala.daemon.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A semaphore of which no client host can take all permits. Thread-safe. */
public final class HostPermits {
    private final int maxCount;
    private final int maxCountPerHost;

    /** The host of each acquired permit. */
    @GuardedBy("this")
    private final List<String> hosts = new ArrayList<>();

    public HostPermits(int maxCount, int maxCountPerHost) {
        this.maxCount = maxCount;
        this.maxCountPerHost = maxCountPerHost;
    }

    public synchronized boolean tryAcquire(String host) {
        return hosts.size() < maxCount && Collections.frequency(hosts, host) < maxCountPerHost && hosts.add(host);
    }

    public synchronized void release(String host) {
        hosts.remove(host);
    }
}
