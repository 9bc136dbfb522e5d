/**
 * Moves running workflows to the latest deploy of their type. Start at {@link Migrator}. It keeps
 * no state: any node can do it, and doing it twice is harmless.
 */
package dev.fermata.core.migration;
