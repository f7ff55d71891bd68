package io.nyala.analyzer;

import io.nyala.plan.PlanNode;

/** An analyzed part of a FROM clause. */
record FromItem(PlanNode plan, Namespace namespace) {}
