/**
 * Compares the CPU of a purchase in two builds, closely enough to see a single step on a busy
 * machine. Start at {@link dev.fermata.benchmarks.yardstick.Yardstick}.
 */
package dev.fermata.benchmarks.yardstick;
