/**
 * What Jazzer is aimed at. {@code proving/fuzz} is the long run; {@link
 * dev.fermata.proving.fuzz.FuzzTest} replays the seeds and every input that once failed.
 */
package dev.fermata.proving.fuzz;
