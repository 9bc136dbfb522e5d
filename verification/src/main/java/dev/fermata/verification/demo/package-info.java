/** The story that {@code ./fermata demo} tells. Builds on {@code driver} and {@code checker}. */
package dev.fermata.verification.demo;
