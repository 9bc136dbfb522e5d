package dev.fermata.testkit;

/**
 * What one commit did to the copies of one tuple.
 *
 * @param <T> the type of the channel's tuples
 * @param workflow the id of the workflow that committed
 * @param key the channel's key
 * @param tuple the tuple that was put or taken
 * @param count how many copies were put; negative for a take
 */
public record Change<T extends Record>(String workflow, String key, T tuple, long count) {}
