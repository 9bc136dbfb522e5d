/**
 * What Jazzer is aimed at. {@code verification/fuzz} is the long run; {@link
 * dev.fermata.verification.fuzz.FuzzTest} replays the seeds and every input that once failed.
 */
package dev.fermata.verification.fuzz;
