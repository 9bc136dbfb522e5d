import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { AFTER_TROUBLE_MS, type Claimed, Claims } from "./claims.js";
import { AttemptFailedError, RefusedError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import type { Incoming } from "./request.js";
import { type Outcome, type Served, failure } from "./service.js";

export interface WorkerOptions {
  /** How many calls run at once, from 1 to 1,000. The default is 16. */
  concurrency?: number;
  /**
   * How long after this process has died its calls go to another, from a second to a day. The default is 30 s. A job
   * may take longer, unless it blocks the event loop for a third of this, since heartbeats renew its lease.
   */
  leaseMs?: number;
}

/** Confirms and releases have a few places more, since the calls in all others may be waiting for their locks. */
const MAX_SPARE_PLACES = 4;

/** Some places, and the claims that fill them. */
interface Places {
  readonly claims: Claims;
  readonly size: number;
  taken: number;
}

/** Claims as many calls as it has room for, sends their heartbeats, and posts their answers. Get one from `client.work`. */
export class Worker {
  readonly #nodes: Nodes;
  readonly #service: Served;
  readonly #leaseMs: number;
  readonly #usual: Places;
  readonly #spare: Places;
  readonly #changes = new EventEmitter();
  readonly #stopped: Promise<unknown>;

  /** @internal */
  constructor(nodes: Nodes, service: Served, { concurrency = 16, leaseMs = 30_000 }: WorkerOptions) {
    if (!Number.isInteger(concurrency) || concurrency < 1 || concurrency > 1_000) {
      throw new RangeError("A worker runs from 1 to 1000 calls at once.");
    }
    if (!(leaseMs >= 1_000 && leaseMs <= 86_400_000)) throw new RangeError("A lease lasts from a second to a day.");
    this.#nodes = nodes;
    this.#service = service;
    this.#leaseMs = Math.round(leaseMs);
    const claims = (onlyEndings: boolean) => new Claims(nodes, service.name, this.#leaseMs, onlyEndings);
    this.#usual = { claims: claims(false), size: concurrency, taken: 0 };
    this.#spare = { claims: claims(true), size: Math.min(concurrency, MAX_SPARE_PLACES), taken: 0 };
    nodes.lookUpAll();
    const canClaimNoMore = () => this.#usual.taken >= (this.#usual.claims.goesOn ? concurrency : 1);
    this.#stopped = Promise.all([
      this.#fill(this.#usual, () => true).then(() => this.#stopClaiming(this.#spare)),
      this.#fill(this.#spare, canClaimNoMore),
    ]);
  }

  /**
   * Stops claiming, and resolves once the calls that it has claimed are answered. If the cluster takes no answer for as
   * long as the client's patience, this gives that answer up.
   */
  async stop(): Promise<void> {
    this.#stopClaiming(this.#usual);
    await this.#stopped;
  }

  #stopClaiming({ claims }: Places): void {
    claims.stop();
    this.#changes.emit("change");
  }

  /** Resolves once their claims have stopped and their calls have ended. */
  async #fill(places: Places, areNeeded: () => boolean): Promise<void> {
    const count = (change: number) => {
      places.taken += change;
      this.#changes.emit("change");
    };
    while (places.claims.goesOn || places.taken > 0) {
      if (places.claims.goesOn && places.taken < places.size && areNeeded()) {
        for (const call of await places.claims.next(places.size - places.taken)) {
          count(1);
          void this.#run(call).finally(() => count(-1));
        }
      } else {
        await once(this.#changes, "change");
      }
    }
  }

  async #run(call: Claimed): Promise<void> {
    const cancelled = new AbortController();
    const over = new AbortController();
    const beats = this.#beat(call, cancelled, over.signal);
    try {
      const outcome = await this.#service.attempt(incomingOf(call), call.token, {
        id: call.call,
        idempotencyKey: call.key,
        workflowId: call.workflow,
        namespace: call.namespace,
        traceparent: call.traceparent,
        signal: cancelled.signal,
      });
      if (await this.#isRefused(call, outcome, cancelled.signal)) {
        await this.#isRefused(call, failure(new AttemptFailedError(500, "Its answer was refused.")), cancelled.signal);
      }
    } finally {
      over.abort();
      await beats;
    }
  }

  /**
   * Posts an outcome until the cluster decides about it, and says whether it was refused for its form. A round lasts for
   * the client's patience. One that begins after the lease has ended, or after the worker was told to stop, is the last.
   */
  async #isRefused(call: Claimed, { json, ...terms }: Outcome, cancelled: AbortSignal): Promise<boolean> {
    const path = `/v1/replies/${call.token}`;
    for (;;) {
      const isLast = cancelled.aborted || !this.#usual.claims.goesOn;
      try {
        await this.#nodes.ask({ method: "POST", path, query: { ...terms, lease: call.lease }, json });
        return false;
      } catch (error) {
        const isDecided = error instanceof RefusedError;
        const fate = isDecided ? "is refused" : isLast ? "may be lost" : "is posted again";
        if (!isDecided || error.status !== 410) console.error(`The outcome of ${nameOf(call)} ${fate}:`, error);
        if (isDecided || isLast) return isDecided && (error.status === 400 || error.status === 413);
        await sleep(AFTER_TROUBLE_MS);
      }
    }
  }

  /** A try is short, so that a frozen node leaves time to ask the next. Calls that came together do not beat together. */
  async #beat(call: Claimed, cancelled: AbortController, signal: AbortSignal): Promise<void> {
    const path = `/v1/replies/${call.token}/heartbeat`;
    const tryMs = Math.min(this.#leaseMs / 6, 15_000);
    let share = (1 + Math.random()) / 2;
    while (!signal.aborted && !cancelled.signal.aborted && !this.#nodes.isClosed) {
      try {
        await sleep((share * this.#leaseMs) / 3, undefined, { signal });
        share = 1;
        await this.#nodes.ask({ method: "POST", path, query: { lease: call.lease }, tryMs, signal });
      } catch (error) {
        if (error instanceof RefusedError && error.status === 410) cancelled.abort(error);
        else if (!signal.aborted)
          console.warn(`A heartbeat of ${nameOf(call)} has failed. ${(error as Error).message}`);
      }
    }
  }
}

function incomingOf({
  operation,
  method = "POST",
  target = operation,
  headers = {},
  ending,
  text,
  body,
}: Claimed): Incoming {
  const ownHeaders = ending ? [] : Object.keys(headers).filter((name) => name !== "content-type");
  return { operation, method, target, headers, ownHeaders, body: text === undefined ? { value: body } : { text } };
}

function nameOf(call: Claimed): string {
  return `${call.operation} for the workflow ${call.workflow}`;
}
