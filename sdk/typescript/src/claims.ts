import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { operations } from "./api.generated.js";
import { UnknownOutcomeError } from "./errors.js";
import type { Ask, Nodes } from "./nodes.js";

export type Claimed = operations["claimCalls"]["responses"][200]["content"]["application/json"]["calls"][number];

export const AFTER_TROUBLE_MS = 1_000;
const LONGEST_WAIT_MS = 20_000;
const LONGEST_TRY_MS = 15_000;

/** A shorter try might never see a slow cluster's response. */
const SHORTEST_TRY_MS = 2_000;

/**
 * Claims calls for a worker, one claim at a time. A try waits for a quarter of the lease and may take as long again, so
 * a response that is lost is asked for again while its leases last.
 */
export class Claims {
  readonly #stopping = new AbortController();
  #lastTrouble = "";

  constructor(
    private readonly nodes: Nodes,
    private readonly service: string,
    private readonly leaseMs: number,
    private readonly onlyEndings: boolean,
  ) {}

  get goesOn(): boolean {
    return !this.#stopping.signal.aborted && !this.nodes.isClosed;
  }

  stop(): void {
    this.#stopping.abort();
  }

  /** Repeats one claim until its outcome is known. */
  async next(limit: number): Promise<Claimed[]> {
    const claim: Ask = {
      method: "PUT",
      path: `/v1/services/${encodeURIComponent(this.service)}/claims/${randomUUID()}`,
      query: { limit, lease: `${this.leaseMs}ms`, endings: this.onlyEndings || undefined },
      tryMs: Math.max(Math.min(this.leaseMs / 4, LONGEST_TRY_MS), SHORTEST_TRY_MS),
    };
    const send = async (terms: Partial<Ask>) => [
      ...(await this.nodes.ask<{ calls: Claimed[] }>({ ...claim, ...terms })).body.calls,
    ];
    const signal = this.#stopping.signal;
    while (this.goesOn) {
      try {
        const calls = await send({ waitMs: Math.min(this.leaseMs / 4, LONGEST_WAIT_MS), signal });
        this.#lastTrouble = "";
        return calls;
      } catch (error) {
        if (signal.aborted) break;
        await this.#pauseAfter(error as Error);
        // Repeats of a claim whose response cannot be read would keep its calls leased for ever.
        if (!(error instanceof UnknownOutcomeError)) return [];
      }
    }
    // The poll that was cut short may just have got calls, which nobody else would run.
    return send({ signal: AbortSignal.timeout(LONGEST_TRY_MS) }).catch(() => []);
  }

  async #pauseAfter({ message }: Error): Promise<void> {
    if (message !== this.#lastTrouble) console.warn(`Cannot claim calls of '${this.service}', and asks on. ${message}`);
    this.#lastTrouble = message;
    await sleep(AFTER_TROUBLE_MS, undefined, { signal: this.#stopping.signal }).catch(() => {});
  }
}
