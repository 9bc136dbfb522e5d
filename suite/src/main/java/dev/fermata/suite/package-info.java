/**
 * Runs the test classes of all modules side by side, for {@code ./fermata test} and {@code
 * ./fermata check}. Start at {@link dev.fermata.suite.Suite}. It knows nothing of the product.
 */
package dev.fermata.suite;
