/** Formats the cluster's responses for a terminal. */
package dev.fermata.cli.text;
