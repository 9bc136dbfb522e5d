/** The commands that measure: {@code bench}, and those of a load from many machines. */
package dev.fermata.benchmarks.commands;
