/** The options that many commands share: which cluster to ask, and how to print. */
package dev.fermata.cli.options;
