/**
 * The types that shards, workers and gateways share: tuples as canonical {@link Json}, {@link
 * Patterns} that match them, their {@link Limits}, and the {@link SerialOrder} of positions. Pure
 * functions only. Start at {@link Json}.
 */
package dev.fermata.core.tuple;
