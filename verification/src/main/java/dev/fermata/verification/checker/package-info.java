/**
 * Judges a history against Fermata's promises. Start at {@link
 * dev.fermata.verification.checker.Checker}; teach it another program with a {@link
 * dev.fermata.verification.checker.Model}. Builds on {@code history} alone, and shares no code with
 * the system that it judges.
 */
package dev.fermata.verification.checker;
