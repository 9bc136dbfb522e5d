/** Marks tests as expected to fail: see {@link KnownBug} and {@link Assumption}. */
package dev.fermata.verification.known;
