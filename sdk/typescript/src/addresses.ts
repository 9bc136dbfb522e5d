import type { LookupAddress } from "node:dns";
import dns from "node:dns/promises";
import type { LookupFunction } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** A lookup that takes longer is not waited for if there is an earlier answer. */
const PROMPT_MS = 100;

/**
 * Looks up the nodes' names, and remembers the answers. A lookup waits for the threads that Node.js shares with file
 * reads and cryptography, and for name servers that are down. Neither may cost a worker its leases.
 */
export class Addresses {
  readonly #known = new Map<string, LookupAddress[]>();
  readonly #open = new Map<string, { answer: Promise<LookupAddress[]>; late: Promise<undefined> }>();

  readonly lookup: LookupFunction = (host, options, then) => {
    this.of(host).then(
      (all) => (options.all ? then(null, all) : then(null, all[0]!.address, all[0]!.family)),
      (error: NodeJS.ErrnoException) => then(error, []),
    );
  };

  async of(host: string): Promise<LookupAddress[]> {
    const { answer, late } = this.#open.get(host) ?? this.#begin(host);
    const known = this.#known.get(host);
    return known ? ((await Promise.race([answer, late]).catch(() => known)) ?? known) : answer;
  }

  #begin(host: string) {
    const answer = dns
      .lookup(host, { all: true })
      .then((all) => (this.#known.set(host, all), all))
      .finally(() => this.#open.delete(host));
    const lookup = { answer, late: sleep(PROMPT_MS, undefined, { ref: false }) };
    this.#open.set(host, lookup);
    return lookup;
  }
}
