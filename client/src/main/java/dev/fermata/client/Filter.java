package dev.fermata.client;

import org.jspecify.annotations.Nullable;

/**
 * Which workflows to list. A null leaves none out.
 *
 * @param state {@code running}, {@code committed} or {@code aborted}
 * @param prefix how their ids begin
 */
public record Filter(@Nullable String state, @Nullable String type, @Nullable String prefix) {}
