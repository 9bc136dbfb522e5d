package dev.fermata.api;

/** A tuple that was found among {@linkplain EveryKey all keys}, with its key and its copies. */
public record Keyed<T extends Record>(String key, T tuple, long count) {}
