package dev.fermata.api;

/**
 * A pattern's tuples in the order of one field, for {@link Flow#readFirst}. Get one from {@link
 * Pattern#ascending(String)} or {@link Pattern#descending(String)}.
 *
 * <p>Numbers, strings, times and enums are ordered as in a range. Tuples in which the field is null
 * come last. Those with equal values have an order that is arbitrary, but never changes.
 */
public record Ordered<T extends Record>(Pattern<T> pattern, String field, boolean isDescending) {}
