/**
 * Keeps a user's code from harming a node. A program runs on its lane under a {@link
 * dev.fermata.core.sandbox.Guard}, which stops it if it takes too much time or memory. Its workflow
 * then runs again in a {@link dev.fermata.core.sandbox.Sandbox}, a child process with far higher
 * limits, and is paused if it exceeds those too. Stopping an execution is always safe, since it is
 * only a cache of the journal. Start at {@link dev.fermata.core.sandbox.Supervisor}. Builds on
 * {@code workflow}; knows nothing of threads and processes.
 */
package dev.fermata.core.sandbox;
