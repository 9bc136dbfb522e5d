package dev.fermata.verification.simulation.programs;

/** Does nothing. Packed with a program, it makes another version that behaves the same. */
public record Marker() {}
