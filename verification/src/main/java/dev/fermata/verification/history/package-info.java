/**
 * What clients, outside services and fault injectors saw, as plain data. Start at {@link
 * dev.fermata.verification.history.Event}. Knows nothing of HTTP or of how Fermata works, so real
 * clusters and simulated ones leave the same kind of record.
 */
package dev.fermata.verification.history;
