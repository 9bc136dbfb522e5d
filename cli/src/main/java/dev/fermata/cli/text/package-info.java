/** What the cluster answers, laid out for a terminal. */
package dev.fermata.cli.text;
