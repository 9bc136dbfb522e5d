/**
 * The failures that appear only at scale, each as a benchmark with targets. Start at {@link
 * dev.fermata.benchmarks.scenario.Scenarios}. Every result is checked, so that no target can be met
 * by aborting. Builds on {@code bench}, {@code driver} and {@code checker}.
 */
package dev.fermata.benchmarks.scenario;
