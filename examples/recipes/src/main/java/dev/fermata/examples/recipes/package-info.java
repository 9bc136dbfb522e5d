/** The programs of the manual. Tests check that its pages show this code. */
package dev.fermata.examples.recipes;
