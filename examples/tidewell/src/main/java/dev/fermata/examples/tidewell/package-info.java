/** Tidewell buys goods for its buyers. Start at {@link Purchase}. Money is in whole cents. */
package dev.fermata.examples.tidewell;
