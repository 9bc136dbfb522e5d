/**
 * Contains a user's code: a {@link dev.fermata.node.sandbox.Watchdog} stops a thread at a limit,
 * and a {@link dev.fermata.node.sandbox.SandboxPool} runs child processes. The policy is in {@code
 * core.sandbox}. See journal/runaway-programs.md.
 */
package dev.fermata.node.sandbox;
