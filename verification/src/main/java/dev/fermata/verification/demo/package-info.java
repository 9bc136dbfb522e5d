/** What {@code ./fermata demo} runs. Builds on {@code driver} and {@code checker}. */
package dev.fermata.verification.demo;
