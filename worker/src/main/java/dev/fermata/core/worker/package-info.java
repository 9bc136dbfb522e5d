/**
 * Runs workflows for their homes. A worker is only a cache: it can be lost at any time, and two may
 * run one workflow at once, since only one of them can append. Start at {@link
 * dev.fermata.core.worker.Run}, which takes one workflow from a wake to its next append. Builds on
 * {@code workflow}, {@code snapshot} and {@code calls}.
 */
package dev.fermata.core.worker;
