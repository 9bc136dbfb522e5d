/**
 * Tests for workflows, in memory and in skipped time, on the same state machines as a real cluster.
 * Start at {@link TestCluster}. A failed expectation is an {@link AssertionError}, so it works with
 * JUnit as it is.
 */
package dev.fermata.testkit;
