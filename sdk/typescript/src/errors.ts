import type { Status } from "./client.js";

/**
 * A node said no, and this call has changed nothing. The exception is a message that its workflow has refused (422)
 * or left unanswered (410 with `recorded`).
 */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    /** The HTTP status: 404 for no such workflow, 409 for a reused id, 410 for too late, and so on. */
    readonly status: number,
    detail: string,
    readonly recorded = false,
  ) {
    super(detail);
  }
}

/** The call may have taken effect. Make it again with the same id; a fresh id could do it twice. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";
}

/** The workflow has ended, and has changed nothing. */
export class WorkflowAbortedError extends Error {
  override readonly name = "WorkflowAbortedError";
  readonly reason: string;

  constructor(readonly status: Status) {
    super(`${status.id} has aborted: ${status.reason}`);
    this.reason = status.reason ?? "";
  }
}

/**
 * Thrown by a handler to fail an attempt with an HTTP status. By default an idempotent call is then retried if the status is
 * 408, 429 or 5xx. The message is kept in the workflow's journal.
 */
export class AttemptFailedError extends Error {
  override readonly name = "AttemptFailedError";

  constructor(
    readonly status: number,
    message: string,
    /** `busy` says that a participant only waits for others, which counts as no failure. */
    readonly terms: { retryAfterSeconds?: number; busy?: boolean } = {},
  ) {
    super(message);
    if (!Number.isInteger(status) || status < 400 || status > 599) {
      throw new RangeError(`A failure's status is from 400 to 599, not ${status}.`);
    }
  }
}
