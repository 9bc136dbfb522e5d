/** The figures and pictures in reports. Start at {@link dev.fermata.verification.plot.Figures}. */
package dev.fermata.verification.plot;
