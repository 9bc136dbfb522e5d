import type { components, operations } from "./api.generated.js";
import { RefusedError, WorkflowAbortedError } from "./errors.js";
import { checkPattern, listParameters, segment } from "./filters.js";
import { answerOf } from "./json.js";
import { type Ask, type ClientOptions, Nodes } from "./nodes.js";
import type { Served } from "./service.js";
import { Worker, type WorkerOptions } from "./worker.js";

type Body<Id extends "transact" | "read"> = operations[Id]["requestBody"]["content"]["application/json"];

/** How a workflow or a transaction stands. */
export type Status<Result = unknown> = Omit<components["schemas"]["Status"], "result"> & { result?: Result };

/** One atomic change: what it takes, reads, needs absent and puts. */
export type Transaction = Omit<Body<"transact">, "outlines">;

export type Query = Body<"read">["queries"][number];

export type Filter = Omit<
  NonNullable<operations["listWorkflows"]["parameters"]["query"]>,
  "after" | "count" | "label" | "partial"
> & {
  labels?: Record<string, string>;
};

export interface Row<Tuple = Record<string, unknown>> {
  key: string;
  tuple: Tuple;
  count: number | bigint;
}

/** What the queries match at one position, with a list of rows for each query. */
export interface Snapshot<Tuple = Record<string, unknown>> {
  position: string;
  results: Row<Tuple>[][];
}

/** One page of a query's rows. Its `next` is null after the last, and otherwise lasts at least 30 s. */
export interface RowPage<Tuple = Record<string, unknown>> {
  position: string;
  rows: Row<Tuple>[];
  next: string | null;
}

export interface ChangePage<Tuple = Record<string, unknown>> {
  /** A take has a negative count. */
  changes: (Row<Tuple> & { position: string; workflow: string })[];
  /** Store it with what you make of the page, and go on from it after a restart. */
  next: string;
}

/** Aborting stops the asking, but not what a node has already been asked to do. */
export interface Abortable {
  signal?: AbortSignal;
}

const LONG_POLL_MS = 20_000;
const PAGE_ROWS = 10_000;

/**
 * A cluster, reached through any of its nodes. A call whose outcome is unknown is repeated on another node, which is
 * safe because the caller chooses the ids. It ends in an answer, a `RefusedError` or an `UnknownOutcomeError`.
 */
export class Client {
  readonly #nodes: Nodes;

  constructor(options: ClientOptions) {
    this.#nodes = new Nodes(options);
  }

  /** Resolves once the workflow is durable. The same id and input again are the same workflow. */
  async start(id: string, type: string, input: object, { signal }: Abortable = {}): Promise<Status> {
    return this.#ask({ method: "PUT", path: workflow(id), body: { type, input }, signal });
  }

  /** Starts a workflow, and resolves with its result however long that takes. Rejects if it aborts. */
  async run<Result = unknown>(id: string, type: string, input: object, options: Abortable = {}): Promise<Result> {
    await this.start(id, type, input, options);
    return this.#result(id, { continues: true, signal: options.signal });
  }

  /** Resolves with the result of a workflow that has been started. Rejects if it aborts. */
  async result<Result = unknown>(id: string, { signal }: Abortable = {}): Promise<Result> {
    return this.#result(id, { signal });
  }

  /** How a workflow stands when it has ended, or after `waitMs`, which is at most a minute. */
  async status<Result = unknown>(id: string, options: Abortable & { waitMs?: number } = {}): Promise<Status<Result>> {
    return this.#ask({ method: "GET", path: workflow(id), waitMs: options.waitMs, signal: options.signal });
  }

  /** Aborts the workflow unless it has ended, and resolves with how it did end. */
  async cancel(id: string, { signal }: Abortable = {}): Promise<Status> {
    return this.#ask({ method: "DELETE", path: workflow(id), signal });
  }

  /** Sends a message, and resolves once it is durable. */
  async send(id: string, mailbox: string, messageId: string, body: object, { signal }: Abortable = {}): Promise<void> {
    try {
      await this.#ask({ method: "PUT", path: message(id, mailbox, messageId), body, signal });
    } catch (error) {
      if (!(error instanceof RefusedError && error.recorded)) throw error;
    }
  }

  /** Sends a message, and resolves with its reply however long that takes. Its workflow's refusal has the status 422. */
  async ask<Reply = unknown>(
    id: string,
    mailbox: string,
    messageId: string,
    body: object,
    options: Abortable = {},
  ): Promise<Reply> {
    const path = message(id, mailbox, messageId);
    for (let continues = false; ; continues = true) {
      const ask: Ask = { method: "PUT", path, body, waitMs: LONG_POLL_MS, continues, signal: options.signal };
      const answer = await this.#nodes.ask<Reply>(ask);
      if (answer.status === 200) return answer.body;
    }
  }

  /** Makes one atomic change, and resolves with its final status. It aborts as `no-match` if a take cannot be met. */
  async transact(id: string, transaction: Transaction, { signal }: Abortable = {}): Promise<Status> {
    const { take, read, absent } = transaction;
    [take, read, absent].forEach((patterns) => patterns?.forEach(checkPattern));
    return this.#ask({ method: "PUT", path: `/v1/transactions/${segment(id)}`, body: transaction, signal });
  }

  /** Reads all that the queries match, from one snapshot. */
  async read<Tuple = Record<string, unknown>>(queries: Query[], options: Abortable = {}): Promise<Snapshot<Tuple>> {
    const all: Snapshot<Tuple> = { position: "", results: queries.map(() => []) };
    for await (const page of this.pages<Tuple>(queries, options)) {
      all.position = page.position;
      page.results.forEach((rows, query) => all.results[query]!.push(...rows));
    }
    return all;
  }

  /** The same, a page at a time. The snapshot lasts at least 30 s. */
  async *pages<Tuple = Record<string, unknown>>(
    queries: Query[],
    { limit = PAGE_ROWS, signal }: Abortable & { limit?: number } = {},
  ): AsyncGenerator<Snapshot<Tuple>> {
    queries.forEach(checkPattern);
    let after: string | null = null;
    do {
      const body: Body<"read"> = { queries, limit, after };
      const page: Snapshot<Tuple> & { next: string | null } = await this.#ask({
        method: "POST",
        path: "/v1/reads",
        body,
        signal,
      });
      yield { position: page.position, results: page.results };
      after = page.next;
    } while (after !== null);
  }

  /** Reads one page of a query's rows, in its order. Only the last is short. `after` is the `next` of the one before. */
  async page<Tuple = Record<string, unknown>>(
    query: Query,
    { limit, after = null, signal }: Abortable & { limit: number; after?: string | null },
  ): Promise<RowPage<Tuple>> {
    checkPattern(query);
    const page: RowPage<Tuple> = { position: "", rows: [], next: after };
    do {
      const body: Body<"read"> = { queries: [query], limit: limit - page.rows.length, after: page.next };
      const part: Snapshot<Tuple> & { next: string | null } = await this.#ask({
        method: "POST",
        path: "/v1/reads",
        body,
        signal,
      });
      page.position = part.position;
      page.rows.push(...part.results[0]!);
      page.next = part.next;
    } while (page.next !== null && page.rows.length < limit);
    return page;
  }

  /** How many workflows a list has. It is refused if those are over 100,000. */
  async count(filter: Filter = {}, { signal }: Abortable = {}): Promise<number> {
    const query = { ...listParameters(filter), count: true, limit: 1 };
    return (await this.#ask<{ count: number }>({ method: "GET", path: "/v1/workflows", query, signal })).count;
  }

  /** Lists workflows, without their results. It is no snapshot. */
  async *list(filter: Filter = {}, { signal }: Abortable = {}): AsyncGenerator<Status> {
    let after: string | undefined;
    do {
      const query = { ...listParameters(filter), after };
      const page: { workflows: Status[]; next: string | null } = await this.#ask({
        method: "GET",
        path: "/v1/workflows",
        query,
        signal,
      });
      yield* page.workflows;
      after = page.next ?? undefined;
    } while (after !== undefined);
  }

  /** Follows a channel's committed changes for ever, in the serial order. A page may be empty. */
  async *changes<Tuple = Record<string, unknown>>(
    channel: string,
    { after, namespace, signal }: Abortable & { after?: string; namespace?: string } = {},
  ): AsyncGenerator<ChangePage<Tuple>> {
    for (;;) {
      const query = { channel, after, namespace };
      const page: ChangePage<Tuple> = await this.#ask({
        method: "GET",
        path: "/v1/changes",
        query,
        waitMs: LONG_POLL_MS,
        signal,
      });
      yield page;
      after = page.next;
    }
  }

  /** Answers a call that was accepted with `answerLater`. A string is text. Any status but 2xx is a final failure. */
  async reply(
    token: string,
    answer: object | string,
    { status, signal }: Abortable & { status?: number } = {},
  ): Promise<void> {
    const { json, format } = answerOf(answer);
    await this.#ask({
      method: "POST",
      path: `/v1/replies/${segment(token)}`,
      query: { status, format },
      json,
      signal,
    });
  }

  /** Begins to claim the calls of a service that is deployed as `NAME=pull`. */
  work(service: Served, options: WorkerOptions = {}): Worker {
    return new Worker(this.#nodes, service, options);
  }

  /** Ends all open calls, whose outcomes are then unknown. Stop the workers first. */
  async close(): Promise<void> {
    await this.#nodes.close();
  }

  async #result<Result>(id: string, terms: Pick<Ask, "continues" | "signal">): Promise<Result> {
    for (;;) {
      const status = await this.#ask<Status<Result>>({
        method: "GET",
        path: workflow(id),
        waitMs: LONG_POLL_MS,
        ...terms,
      });
      if (status.state === "committed") return status.result as Result;
      if (status.state === "aborted") throw new WorkflowAbortedError(status);
    }
  }

  async #ask<T>(ask: Ask): Promise<T> {
    return (await this.#nodes.ask<T>(ask)).body;
  }
}

function workflow(id: string): string {
  return `/v1/workflows/${segment(id)}`;
}

function message(id: string, mailbox: string, messageId: string): string {
  return `${workflow(id)}/mailboxes/${segment(mailbox)}/${segment(messageId)}`;
}
