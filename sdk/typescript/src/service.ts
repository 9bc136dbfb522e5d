import { AttemptFailedError } from "./errors.js";
import { answerOf, toJson } from "./json.js";
import { type Http, type Incoming, bodyOf, httpOf, matchPath, requireOnlyBody } from "./request.js";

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
  /** The method, the path's values, the query and the headers. See `HandlerOptions.readsHttp`. */
  readonly http: Http;
  /** Aborts once nobody waits for this attempt: its call or its lease has ended, or its connection has. */
  readonly signal: AbortSignal;
  /** Accepts the call without answering it. Store the token, which is a secret, and give it to `client.reply` later. */
  answerLater(): string;
}

/**
 * Gets the request's body, and returns the answer, or nothing for an empty one. A string is sent as text. Any error but
 * an `AttemptFailedError` fails the attempt with 500.
 */
export type Handler<Request = never> = (
  request: Request,
  call: Call,
) => object | string | void | Promise<object | string | void>;

export interface HandlerOptions {
  /** The handler reads `call.http`. Without this, a request with values in its path, query or headers fails with 400. */
  readsHttp?: boolean;
}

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
  json?: string;
  /** The body is the text of which `json` is the JSON string. */
  format?: "text";
  retryAfter?: number;
  busy?: boolean;
}

/** What a worker or a listener needs of a service. */
export type Served = Pick<Service, "name" | "attempt" | "operationAt">;

/** These two keep a failure within what a node accepts. */
const MAX_DETAIL_CHARS = 100_000;
const MAX_RETRY_AFTER_SECONDS = 999_999_999;

/** The operations of one service. `client.work` pulls its calls, and `listener` serves pushed ones. */
export class Service {
  readonly #handlers = new Map<string, HandlerOptions & { handler: Handler }>();

  constructor(
    /** As a workflow's `Operation.of` gives it. */
    readonly name: string,
  ) {}

  on<Request>(operation: string, handler: Handler<Request>, options: HandlerOptions = {}): this {
    if (this.#handlers.has(operation)) throw new TypeError(`The operation '${operation}' has a handler.`);
    this.#handlers.set(operation, { ...options, handler });
    return this;
  }

  /** Serves an operation that a workflow declares with `prepares()`, or calls with `flow.atCommit`. */
  participant<Request>(operation: string, participant: Participant<Request>, options: HandlerOptions = {}): this {
    return this.on<Request>(operation, (request, call) => participant.prepare(request, call), options)
      .on(`${operation}/confirm`, async (_, call) => void (await participant.confirm(call)))
      .on(`${operation}/release`, async (_, call) => void (await participant.release(call)));
  }

  /** @internal */
  operationAt(path: string): string {
    if (this.#handlers.has(path)) return path;
    return [...this.#handlers.keys()].find((operation) => matchPath(operation, path)) ?? path;
  }

  /** @internal */
  async attempt(
    incoming: Incoming,
    token: string,
    facts: Omit<Call, "answerLater" | "http" | "operation">,
  ): Promise<Outcome> {
    const { operation } = incoming;
    let deferred = false;
    const answerLater = () => {
      deferred = true;
      return token;
    };
    try {
      const served = this.#handlers.get(operation);
      if (!served) throw new AttemptFailedError(501, `This service has only ${[...this.#handlers.keys()].join(", ")}.`);
      const { handler, readsHttp } = served;
      const http = httpOf(incoming);
      if (!readsHttp) requireOnlyBody(http, incoming);
      const answer = await handler(bodyOf(incoming) as never, { ...facts, operation, http, answerLater });
      return deferred ? { status: 202 } : { status: 200, ...answerOf(answer ?? {}) };
    } catch (error) {
      if (error instanceof AttemptFailedError) return failure(error);
      if (!facts.signal.aborted)
        console.error(`${this.name}/${operation} failed for the workflow ${facts.workflowId}:`, error);
      // The message could hold data that does not belong in a workflow's journal.
      const kind = error instanceof Error ? error.name : "Error";
      return failure(new AttemptFailedError(500, `${kind}. The service's log has more.`));
    }
  }
}

export function failure({ status, message, terms }: AttemptFailedError): Outcome {
  const seconds = Math.min(Math.ceil(terms.retryAfterSeconds ?? 0), MAX_RETRY_AFTER_SECONDS);
  const json = toJson({ status, detail: message.slice(0, MAX_DETAIL_CHARS) });
  return { status, json, retryAfter: seconds > 0 ? seconds : undefined, busy: terms.busy ? true : undefined };
}
