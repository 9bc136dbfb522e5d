import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent } from "undici";
import { Addresses } from "./addresses.js";
import { RefusedError, UnknownOutcomeError } from "./errors.js";
import { fromJson, toJson } from "./json.js";
import { Watchdog } from "./watchdog.js";

export interface ClientOptions {
  /** The HTTP addresses of some nodes. */
  urls: string[];
  /** From `fermata token`. It needs https. The default is `FERMATA_TOKEN`. */
  token?: string;
  /** The path of a secured cluster's `authority.pem`. The default is `FERMATA_AUTHORITY`. */
  authority?: string;
  /** The namespace to act in, if that is not the token's. The default is `FERMATA_NAMESPACE`. */
  namespace?: string;
  /** How long a request that gets no answer is repeated. The default is a minute. */
  patienceMs?: number;
}

/** One request of the HTTP API. */
export interface Ask {
  method: "GET" | "PUT" | "POST" | "DELETE";
  path: string;
  query?: Record<string, string | number | boolean | undefined>;
  body?: unknown;
  /** In place of `body`, its JSON. */
  json?: string;
  /** How long a node may hold it. */
  waitMs?: number;
  /** How long a node may take beyond that. */
  tryMs?: number;
  /** It asks how an earlier write has turned out, so a refusal cannot say that nothing has happened. */
  continues?: boolean;
  signal?: AbortSignal;
}

export interface Answer<T> {
  status: number;
  body: T;
}

interface Problem {
  detail?: string;
  recorded?: boolean;
  forgotten?: boolean;
}

const TRY_MS = 15_000;
const MAX_WAIT_MS = 60_000;

/** A poll that fails sooner was refused, and not held. */
const SHORTEST_HOLD_MS = 500;
const NEVER_SENT = new Set(["ECONNREFUSED", "ENOTFOUND", "UND_ERR_CONNECT_TIMEOUT"]);

/** Sends a request until some node answers it. Every request of the API is safe to repeat with the same bytes. */
export class Nodes {
  readonly #urls: string[];
  readonly #headers: Record<string, string> = { "content-type": "application/json" };
  readonly #patienceMs: number;
  readonly #addresses = new Addresses();
  readonly #agent: Agent;
  readonly #watchdogs: Watchdog[];
  #current = 0;
  isClosed = false;

  constructor(options: ClientOptions) {
    const token = options.token ?? process.env.FERMATA_TOKEN?.trim();
    const authority = options.authority ?? process.env.FERMATA_AUTHORITY;
    const namespace = options.namespace ?? process.env.FERMATA_NAMESPACE;
    if (options.urls.length === 0 || !options.urls.every((url) => /^https?:\/\/[^/\s?#]+(\/[^\s?#]*)?$/.test(url))) {
      throw new TypeError("Give the URL of at least one node, such as http://127.0.0.1:7100.");
    }
    if (token && !(/^[!-~]+$/.test(token) && options.urls.every((url) => url.startsWith("https:")))) {
      throw new TypeError("A token is one word, and is sent only to https URLs.");
    }
    if (token) this.#headers.authorization = `Bearer ${token}`;
    if (namespace) this.#headers["fermata-namespace"] = namespace;
    this.#urls = options.urls.map((url) => url.replace(/\/+$/, ""));
    this.#patienceMs = options.patienceMs ?? 60_000;
    this.#agent = new Agent({
      connect: { timeout: 2_000, ca: authority ? readFileSync(authority) : undefined, lookup: this.#addresses.lookup },
    });
    this.#watchdogs = this.#urls.map(
      (_, place) => new Watchdog((signal) => this.#send(place, { method: "GET", path: "/health/live", signal })),
    );
  }

  async ask<T>(ask: Ask): Promise<Answer<T>> {
    const body = ask.body === undefined ? ask.json : toJson(ask.body);
    const mayHaveWritten = ask.continues || (ask.method !== "GET" && ask.path !== "/v1/reads");
    let inDoubt = ask.continues ?? false;
    let waitMs = ask.waitMs === undefined ? undefined : Math.min(ask.waitMs, MAX_WAIT_MS);
    let deadline = performance.now() + this.#patienceMs;
    for (let tries = 1; ; tries++) {
      const place = this.#current;
      const began = performance.now();
      let trouble: string;
      let pauseMs = this.#backoffMs(tries);
      const send = (signal?: AbortSignal) => this.#send(place, { ...ask, signal }, body, waitMs, inDoubt);
      // The last node of each round gets its full time, so a link that is too slow for probes still serves.
      const sent = tries % this.#urls.length === 0 ? send(ask.signal) : this.#watchdogs[place]!.watch(send, ask.signal);
      const tried = await sent.catch((error: NodeJS.ErrnoException) => error);
      ask.signal?.throwIfAborted();
      if (tried instanceof Error) {
        if (this.isClosed) throw new UnknownOutcomeError("The client was closed.");
        inDoubt ||= !NEVER_SENT.has(tried.code ?? "");
        trouble = tried.message;
      } else if (tried.status >= 200 && tried.status < 300) {
        return { status: tried.status, body: fromJson(tried.text) as T };
      } else {
        const problem = problemIn(tried.text);
        trouble = problem.detail ?? `HTTP ${tried.status}`;
        if (tried.status >= 400 && tried.status < 500 && tried.status !== 408 && tried.status !== 429) {
          throw refusalOf(tried.status, problem, inDoubt && mayHaveWritten);
        }
        inDoubt ||= tried.status !== 429;
        pauseMs += tried.status === 429 ? 1_000 * tried.retryAfterSeconds : 0;
      }
      if (this.#current === place) this.#current = (place + 1) % this.#urls.length;
      const tookMs = performance.now() - began;
      if (waitMs !== undefined && tookMs >= SHORTEST_HOLD_MS) {
        // What a failed poll has waited comes off its wait, and not off the patience.
        deadline += Math.min(tookMs, waitMs);
        waitMs = Math.max(0, waitMs - tookMs);
      }
      pauseMs *= 1 + Math.random() / 2;
      if (tries >= this.#urls.length && performance.now() + pauseMs > deadline) {
        throw new UnknownOutcomeError(`${this.#urls[place]}: ${trouble}`);
      }
      await sleep(pauseMs, undefined, { signal: ask.signal });
    }
  }

  /** Learns each node's address while there are threads for that. A failure shows when the node is asked. */
  lookUpAll(): void {
    for (const url of this.#urls) this.#addresses.of(new URL(url).hostname).catch(() => {});
  }

  async close(): Promise<void> {
    this.isClosed = true;
    await this.#agent.destroy();
  }

  /** Each node is tried at once. Only when all have failed does it pause, longer each time. */
  #backoffMs(tries: number): number {
    const rounds = tries / this.#urls.length;
    return Number.isInteger(rounds) ? Math.min(800, 10 * 2 ** rounds) : 0;
  }

  async #send(place: number, ask: Ask, body?: string, waitMs?: number, isRepeat = false) {
    const query = Object.entries({ ...ask.query, wait: waitMs === undefined ? undefined : `${Math.round(waitMs)}ms` })
      .filter((entry): entry is [string, string] => entry[1] !== undefined)
      .map(([name, value]) => `${encodeURIComponent(name)}=${encodeURIComponent(value)}`);
    const timeoutMs = Math.ceil((ask.tryMs ?? TRY_MS) + (waitMs ?? 0));
    const node = new URL(this.#urls[place]!);
    // The path is passed apart from the URL, whose parser would take an id such as ".." for a step up.
    const response = await this.#agent.request({
      origin: node.origin,
      path: node.pathname.replace(/\/$/, "") + ask.path + (query.length > 0 ? `?${query.join("&")}` : ""),
      method: ask.method,
      headers: isRepeat ? { ...this.#headers, "fermata-repeat": "true" } : this.#headers,
      body,
      headersTimeout: timeoutMs,
      bodyTimeout: timeoutMs,
      signal: ask.signal,
    });
    const retryAfter = String(response.headers["retry-after"]);
    return {
      status: response.statusCode,
      text: await response.body.text(),
      retryAfterSeconds: /^[0-9]{1,4}$/.test(retryAfter) ? Number(retryAfter) : 1,
    };
  }
}

/**
 * A token or a grant may have lapsed since an earlier try, and so may the record of it. A proxy's refusal, which has no
 * detail, says nothing of it.
 */
function refusalOf(status: number, problem: Problem, earlierTryMayCount: boolean): Error {
  const detail = problem.detail ?? `HTTP ${status}`;
  const isUnjudged = status === 401 || status === 403 || problem.forgotten || problem.detail === undefined;
  return status === 412 || (earlierTryMayCount && isUnjudged)
    ? new UnknownOutcomeError(`${detail} But an earlier try may take effect.`)
    : new RefusedError(status, detail, problem.recorded);
}

function problemIn(text: string): Problem {
  try {
    return (JSON.parse(text) as Problem | null) ?? {};
  } catch {
    return {};
  }
}
