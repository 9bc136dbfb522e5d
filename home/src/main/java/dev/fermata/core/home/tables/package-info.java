/** The tables and indexes in which a home stores its workflows. Start at {@link Table}. */
package dev.fermata.core.home.tables;
