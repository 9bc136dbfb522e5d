/**
 * Measures Tidewell's purchase under open-loop load, and checks every result. Start at {@link
 * dev.fermata.benchmarks.purchase.Bench}. Builds on {@code driver} and {@code checker}.
 */
package dev.fermata.benchmarks.purchase;
