package io.nyala.plan;

import java.util.List;

/** The fragments of a statement, indexed by id. Fragment 0 runs on the coordinator and produces the result. */
public record DistributedPlan(List<Fragment> fragments) {
    public Fragment getRootFragment() {
        return fragments.getFirst();
    }
}
