package dev.fermata.client;

import java.util.List;

/**
 * What one namespace may do with another's channels of one name.
 *
 * @param namespace the one that owns the channels
 * @param channel their name
 * @param to the namespace that may use them
 * @param rights any of {@code read}, {@code put} and {@code take}, which includes reading
 */
public record Grant(String namespace, String channel, String to, List<String> rights) {}
