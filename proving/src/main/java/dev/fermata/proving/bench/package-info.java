/**
 * Measures Tidewell's purchase under open-loop load, and checks every result. Start at {@link
 * dev.fermata.proving.bench.Bench}. Builds on {@code driver} and {@code checker}.
 */
package dev.fermata.proving.bench;
