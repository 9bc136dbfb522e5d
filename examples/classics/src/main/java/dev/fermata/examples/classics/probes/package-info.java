/**
 * Small workflows for fault tests and benchmarks. Each provokes one kind of conflict or wait, and
 * returns what it observed, so that a checker can replay the serial order. With {@code "gated":
 * true}, one stops at the {@link Gate} between observing and writing.
 */
package dev.fermata.examples.classics.probes;
