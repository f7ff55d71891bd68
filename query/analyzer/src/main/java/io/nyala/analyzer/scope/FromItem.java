package io.nyala.analyzer.scope;

import io.nyala.plan.PlanNode;

/** An analyzed part of a FROM clause. */
public record FromItem(PlanNode plan, Namespace namespace) {}
