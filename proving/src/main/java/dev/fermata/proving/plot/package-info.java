/** Draws the pictures in reports. Start at {@link dev.fermata.proving.plot.Svg}. */
package dev.fermata.proving.plot;
