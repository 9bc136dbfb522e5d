import { setTimeout as sleep } from "node:timers/promises";

const BETWEEN_PROBES_MS = 500;
const PROBE_MS = 1_000;

/** Probes one node while requests wait for it. If it stops answering, as a frozen one does, they are aborted. */
export class Watchdog {
  readonly #probe: (signal: AbortSignal) => Promise<unknown>;
  readonly #waiting = new Set<AbortController>();
  #isProbing = false;
  #heardAt = 0;

  constructor(probe: (signal: AbortSignal) => Promise<unknown>) {
    this.#probe = probe;
  }

  /** Sends a request with a signal that follows the caller's own. */
  async watch<T>(send: (signal: AbortSignal) => Promise<T>, own: AbortSignal | undefined): Promise<T> {
    own?.throwIfAborted();
    const request = new AbortController();
    const follow = () => request.abort(own?.reason);
    own?.addEventListener("abort", follow);
    this.#waiting.add(request);
    if (!this.#isProbing) void this.#keepProbing();
    try {
      const response = await send(request.signal);
      this.#heardAt = performance.now();
      return response;
    } finally {
      this.#waiting.delete(request);
      own?.removeEventListener("abort", follow);
    }
  }

  async #keepProbing(): Promise<void> {
    this.#isProbing = true;
    while (this.#waiting.size > 0) {
      const since = performance.now();
      await sleep(BETWEEN_PROBES_MS, undefined, { ref: false });
      if (this.#waiting.size === 0 || this.#heardAt > since) continue;
      const limit = AbortSignal.timeout(PROBE_MS);
      await this.#probe(limit).catch(() => {});
      if (limit.aborted && this.#heardAt <= since) {
        this.#waiting.forEach((request) => request.abort(new Error("The node does not answer its probe.")));
      }
    }
    this.#isProbing = false;
  }
}
