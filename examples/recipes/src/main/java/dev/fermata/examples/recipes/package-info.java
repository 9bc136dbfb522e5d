/** The programs of {@code docs/calling-services.md}. A test holds the guide to this code. */
package dev.fermata.examples.recipes;
