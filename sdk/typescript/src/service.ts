import { AttemptFailedError } from "./errors.js";
import { toJson } from "./json.js";

/** What a handler may know of the call that it serves. */
export interface Call {
  /** Names the call. Its notice, confirm or release has the same id, and a key of its own. */
  readonly id: string;
  /** The same for every attempt at this call. Store it with the work, since two attempts can run at once. */
  readonly idempotencyKey: string;
  readonly operation: string;
  readonly workflowId: string;
  readonly namespace: string;
  readonly traceparent: string | undefined;
  /** Aborts once nobody waits for this attempt: its call or its lease has ended, or its connection has. */
  readonly signal: AbortSignal;
  /** Accepts the call without answering it. Store the token, which is a secret, and give it to `client.reply` later. */
  answerLater(): string;
}

/** Returns the answer, or nothing for an empty one. Any error but an `AttemptFailedError` fails the attempt with 500. */
export type Handler<Request = never> = (request: Request, call: Call) => object | void | Promise<object | void>;

/** A participant in a workflow's commit. Exactly one of `confirm` and `release` follows each prepare, perhaps twice. */
export interface Participant<Request> {
  /** Says yes by returning, and no by throwing an `AttemptFailedError` with a 4xx. */
  prepare: Handler<Request>;
  confirm: (call: Call) => void | Promise<void>;
  /** It may also come for a prepare that never arrived, or before it. */
  release: (call: Call) => void | Promise<void>;
}

/** How an attempt has ended, as an HTTP response would say it. */
export interface Outcome {
  status: number;
  body?: object;
  retryAfter?: number;
  busy?: boolean;
}

/** What a worker or a listener needs of a service. */
export type Served = Pick<Service, "name" | "attempt">;

/** The operations of one service. `client.work` pulls its calls, and `listener` serves pushed ones. */
export class Service {
  readonly #handlers = new Map<string, Handler>();

  constructor(
    /** As a workflow's `Operation.of` gives it. */
    readonly name: string,
  ) {}

  on<Request>(operation: string, handler: Handler<Request>): this {
    if (this.#handlers.has(operation)) throw new TypeError(`The operation '${operation}' has a handler.`);
    this.#handlers.set(operation, handler);
    return this;
  }

  /** Serves an operation that a workflow declares with `prepares()`, or calls with `flow.atCommit`. */
  participant<Request>(operation: string, participant: Participant<Request>): this {
    return this.on<Request>(operation, (request, call) => participant.prepare(request, call))
      .on(`${operation}/confirm`, (_, call) => participant.confirm(call))
      .on(`${operation}/release`, (_, call) => participant.release(call));
  }

  /** @internal */
  async attempt(request: unknown, token: string, facts: Omit<Call, "answerLater">): Promise<Outcome> {
    let deferred = false;
    const answerLater = () => {
      deferred = true;
      return token;
    };
    try {
      const handler = this.#handlers.get(facts.operation);
      if (!handler)
        throw new AttemptFailedError(501, `This service has only ${[...this.#handlers.keys()].join(", ")}.`);
      const body = (await handler(request as never, { ...facts, answerLater })) ?? {};
      if (deferred) return { status: 202 };
      toJson(body);
      return { status: 200, body };
    } catch (error) {
      if (error instanceof AttemptFailedError) return failure(error);
      if (!facts.signal.aborted)
        console.error(`${this.name}/${facts.operation} failed for the workflow ${facts.workflowId}:`, error);
      // The message could hold data that does not belong in a workflow's journal.
      const kind = error instanceof Error ? error.name : "Error";
      return failure(new AttemptFailedError(500, `${kind}. The service's log has more.`));
    }
  }
}

export function failure({ status, message, terms }: AttemptFailedError): Outcome {
  const retryAfter = terms.retryAfterSeconds ? Math.ceil(terms.retryAfterSeconds) : undefined;
  return { status, body: { status, detail: message }, retryAfter, busy: terms.busy };
}
