/** Marks the tests of open bugs as expected to fail. Start at {@link KnownBug}. */
package dev.fermata.verification.known;
