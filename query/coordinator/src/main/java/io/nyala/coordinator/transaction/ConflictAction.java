package io.nyala.coordinator.transaction;

import java.util.Set;

/** ON CONFLICT DO UPDATE whose assignments all have the form c = excluded.c, for the rows of an InsertBuffer. */
public interface ConflictAction {

    Set<Integer> assignedColumnIds();
}
