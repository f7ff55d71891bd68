/**
 * Typed expressions and their vectorized evaluation. The package library declares every SQL function, with its
 * signature, description and implementation in one place. The package aggregate holds the states of aggregates.
 */
package io.nyala.function;
