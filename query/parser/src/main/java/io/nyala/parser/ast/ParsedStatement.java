package io.nyala.parser.ast;

/**
 * One statement of a query string. Positions in statement count from the start of the whole string.
 *
 * @param text the statement's own text, without the semicolon
 * @param parameterCount the highest n of the parameters $n that statement contains, except inside PREPARE
 */
public record ParsedStatement(Statement statement, String text, int parameterCount) {}
