// A client that writes every exchange into the record.
import { now, sleep } from '../rig/basics.mjs';
import { exchange, isUnknown } from '../rig/http.mjs';

export class Client {
  constructor(nodes, record, dice, mixesVersions) {
    Object.assign(this, { nodes, record, dice, mixesVersions });
  }

  /** `about` says what the request is for, as `op` and whatever else the judge needs. */
  async send(node, about, method, path, body) {
    const version = this.mixesVersions ? this.dice.between(1, 2) : 1;
    const isJar = Buffer.isBuffer(body);
    const event = { kind: 'request', ...about, node: node.id, version, path, body: isJar ? undefined : body, sent: now(), ended: null, status: 0 };
    this.record.push(event);
    // A deploy that was given up could take effect after a later one, so it is waited for.
    const options = isJar ? { timeout: 90_000, headers: { 'content-type': 'application/java-archive' } } : {};
    const { status, headers, answer } = await exchange(node.http, method, path, body, { version, ...options });
    const { 'content-type': type, 'retry-after': retryAfter } = headers;
    return Object.assign(event, { ended: now(), endedByWallClock: Date.now(), status, type, retryAfter, answer });
  }

  /** Repeats a request on any node until its outcome is known, as the contract tells a client to. */
  async insist(about, method, path, body) {
    for (let pause = 50; ; pause = Math.min(pause * 2, 1500)) {
      const event = await this.send(this.dice.pick(this.nodes), about, method, path, body);
      if (!isUnknown(event) && event.status !== 429) return event;
      await sleep(event.retryAfter ? 1000 * event.retryAfter : pause);
    }
  }

  /** Follows the pages of one snapshot, each on the node that `nextNode` gives, until one fails. */
  async read(nextNode, queries, limit, about = {}) {
    const snapshot = this.record.length;
    for (let page = 0, after; ; page++) {
      const body = { queries, limit, after };
      const event = await this.send(nextNode(page), { op: 'read', snapshot, page, ...about }, 'POST', '/v1/reads', body);
      if (event.status !== 200) return false;
      after = event.answer.next;
      if (after === null) return true;
    }
  }
}
