/**
 * Resolves the names and types of a syntax tree against one metadata snapshot, checks privileges, and builds a
 * logical plan with PostgreSQL's semantics. Analyzer is the entry point.
 */
package io.nyala.analyzer;
