/**
 * Turns SQL text into the syntax trees of the package ast. It looks up no name. SqlParser is the entry point.
 */
package io.nyala.parser;
