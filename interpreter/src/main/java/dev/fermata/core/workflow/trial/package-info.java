/**
 * Replays a journal to learn something and not to go on: whether new code follows it, or what each
 * branch did. Start at {@link MigrationCheck}.
 */
package dev.fermata.core.workflow.trial;
