import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { operations } from "./api.generated.js";
import { AttemptFailedError, RefusedError } from "./errors.js";
import type { Ask, Nodes } from "./nodes.js";
import { type Outcome, type Served, failure } from "./service.js";

type Claimed = operations["claimCalls"]["responses"][200]["content"]["application/json"]["calls"][number];

export interface WorkerOptions {
  /** How many calls run at once, from 1 to 1,000. The default is 16. */
  concurrency?: number;
  /**
   * How long after this process has died its calls go to another, from a second to a day. The default is 30 s. A job
   * may take longer, unless it blocks the event loop for a third of this, since heartbeats renew its lease.
   */
  leaseMs?: number;
}

const LONG_POLL_MS = 20_000;
const AFTER_TROUBLE_MS = 1_000;
const LAST_CLAIM_MS = 15_000;

/** Claims as many calls as it has room for, sends their heartbeats, and posts their answers. Get one from `client.work`. */
export class Worker {
  readonly #nodes: Nodes;
  readonly #service: Served;
  readonly #concurrency: number;
  readonly #leaseMs: number;
  readonly #running = new Set<Promise<void>>();
  readonly #stopping = new AbortController();
  readonly #stopped: Promise<void>;
  #onRoom = () => {};
  #lastTrouble = "";

  /** @internal */
  constructor(nodes: Nodes, service: Served, { concurrency = 16, leaseMs = 30_000 }: WorkerOptions) {
    if (!Number.isInteger(concurrency) || concurrency < 1 || concurrency > 1_000) {
      throw new RangeError("A worker runs from 1 to 1000 calls at once.");
    }
    if (!(leaseMs >= 1_000 && leaseMs <= 86_400_000)) throw new RangeError("A lease lasts from a second to a day.");
    this.#nodes = nodes;
    this.#service = service;
    this.#concurrency = concurrency;
    this.#leaseMs = Math.round(leaseMs);
    this.#stopped = this.#claimUntilStopped();
  }

  /** Stops claiming, and resolves once the calls that it has claimed are answered. */
  async stop(): Promise<void> {
    this.#stopping.abort();
    await this.#stopped;
  }

  async #claimUntilStopped(): Promise<void> {
    while (!this.#stopping.signal.aborted && !this.#nodes.isClosed) {
      if (this.#running.size === this.#concurrency) {
        await new Promise<void>((resolve) => (this.#onRoom = resolve));
        continue;
      }
      for (const call of await this.#claim(this.#concurrency - this.#running.size)) {
        const attempt: Promise<void> = this.#run(call).then(() => {
          this.#running.delete(attempt);
          this.#onRoom();
        });
        this.#running.add(attempt);
      }
    }
    await Promise.all(this.#running);
  }

  /** Repeats one claim until its outcome is known. */
  async #claim(limit: number): Promise<Claimed[]> {
    const path = `/v1/services/${encodeURIComponent(this.#service.name)}/claims/${randomUUID()}`;
    const claim: Ask = { method: "PUT", path, query: { limit, lease: `${this.#leaseMs}ms` } };
    const send = async (terms: Partial<Ask>) =>
      (await this.#nodes.ask<{ calls: Claimed[] }>({ ...claim, ...terms })).body.calls;
    const signal = this.#stopping.signal;
    while (!signal.aborted && !this.#nodes.isClosed) {
      try {
        const calls = await send({ waitMs: LONG_POLL_MS, signal });
        this.#lastTrouble = "";
        return calls;
      } catch (error) {
        if (!signal.aborted) await this.#pauseAfter(error as Error);
        if (error instanceof RefusedError) return [];
      }
    }
    // The poll that was cut short may just have got calls, which nobody else would run.
    return send({ signal: AbortSignal.timeout(LAST_CLAIM_MS) }).catch(() => []);
  }

  async #pauseAfter({ message }: Error): Promise<void> {
    if (message !== this.#lastTrouble)
      console.warn(`Cannot claim calls of '${this.#service.name}', and asks on. ${message}`);
    this.#lastTrouble = message;
    await sleep(AFTER_TROUBLE_MS, undefined, { signal: this.#stopping.signal }).catch(() => {});
  }

  async #run(call: Claimed): Promise<void> {
    const cancelled = new AbortController();
    const over = new AbortController();
    const beats = this.#beat(call, cancelled, over.signal);
    const outcome = await this.#service.attempt(call.body, call.token, {
      id: call.call,
      idempotencyKey: call.key,
      operation: call.operation,
      workflowId: call.workflow,
      namespace: call.namespace,
      traceparent: call.traceparent,
      signal: cancelled.signal,
    });
    await this.#post(call, outcome);
    over.abort();
    await beats;
  }

  /** Gives up after the client's patience. The call's lease then runs out. */
  async #post(call: Claimed, { body, ...terms }: Outcome): Promise<void> {
    try {
      await this.#nodes.ask({
        method: "POST",
        path: `/v1/replies/${call.token}`,
        query: { ...terms, lease: call.lease },
        body,
      });
    } catch (error) {
      const status = error instanceof RefusedError ? error.status : 0;
      if (status !== 410)
        console.error(`The outcome of ${call.operation} for the workflow ${call.workflow} was not taken:`, error);
      if (terms.status === 200 && (status === 400 || status === 413)) {
        await this.#post(call, failure(new AttemptFailedError(500, "Its answer was refused.")));
      }
    }
  }

  /** A try is short, so that a frozen node leaves time to ask the next. */
  async #beat(call: Claimed, cancelled: AbortController, signal: AbortSignal): Promise<void> {
    const path = `/v1/replies/${call.token}/heartbeat`;
    while (!signal.aborted && !cancelled.signal.aborted) {
      try {
        await sleep(this.#leaseMs / 3, undefined, { signal });
        await this.#nodes.ask({
          method: "POST",
          path,
          query: { lease: call.lease },
          tryMs: Math.min(this.#leaseMs / 6, 15_000),
          signal,
        });
      } catch (error) {
        if (error instanceof RefusedError && error.status === 410) cancelled.abort(error);
      }
    }
  }
}
