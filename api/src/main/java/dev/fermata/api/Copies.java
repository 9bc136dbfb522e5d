package dev.fermata.api;

/** So many copies of one tuple. */
public record Copies<T extends Record>(T tuple, long count) {}
