/**
 * Sends a workflow's outside calls, and reports their results to its home. Start at {@link
 * dev.fermata.core.worker.calls.Caller}. This package knows nothing of programs, since a call may
 * continue after its workflow has left the worker.
 */
package dev.fermata.core.worker.calls;
