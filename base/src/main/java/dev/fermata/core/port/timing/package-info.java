/**
 * The parts of {@link dev.fermata.core.port.Timings}, one class for each area. Each timing is
 * declared once, with its unit in its name, its reason and its production value.
 */
package dev.fermata.core.port.timing;
