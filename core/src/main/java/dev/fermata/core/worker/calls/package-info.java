/**
 * Sending a workflow's outside calls, and bringing what comes of them to its home. Start at {@link
 * dev.fermata.core.worker.calls.Caller}. Knows nothing of programs: a call outlives its workflow's
 * stay on a worker.
 */
package dev.fermata.core.worker.calls;
