/** Draws the pictures in reports. Start at {@link dev.fermata.verification.plot.Svg}. */
package dev.fermata.verification.plot;
