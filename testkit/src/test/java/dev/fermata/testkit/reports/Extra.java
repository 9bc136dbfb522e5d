package dev.fermata.testkit.reports;

/** Packed with a program, it makes another version that behaves the same. */
record Extra() {}
