// What one check works with: names of its own, requests that go to each node in turn, and calls to answer by hand.
import assert from 'node:assert/strict';
import { slotOf } from '../load/services.mjs';
import { now, sleep, until } from '../rig/basics.mjs';
import { exchange, isUnknown } from '../rig/http.mjs';

const PATIENCE_MILLIS = 40_000;

export function assertProblem(response, ...statuses) {
  const seen = `${response.asked} gave ${response.status} ${JSON.stringify(response.answer)?.slice(0, 200)}`;
  assert.ok(statuses.includes(response.status), `${seen}, not ${statuses.join(' or ')}`);
  assert.match(response.headers['content-type'] ?? '', /^application\/problem\+json/, `${seen}, no problem document`);
  assert.equal(response.answer.status, response.status, seen);
}

export function answerOf(response, status = 200) {
  assert.equal(response.status, status, `${response.asked} gave ${response.status} ${JSON.stringify(response.answer)}`);
  return response.answer;
}

export class Desk {
  static #desks = 0;
  #turn = 0;
  #names = 0;
  #prefix = `c${Desk.#desks++}`;

  constructor(cluster, calls) {
    Object.assign(this, { cluster, calls });
  }

  fresh = () => `${this.#prefix}-${this.#names++}`;

  /** A busy machine may cause a 5xx, so it is repeated, but not for ever: bad input must not end in one. */
  async ask(method, path, body, headers) {
    for (let tries = 1; ; tries++) {
      const node = this.cluster.nodes[this.#turn++ % this.cluster.nodes.length];
      const response = await exchange(node.http, method, path, body, { timeout: 90_000, headers });
      const asked = `${method} ${path.slice(0, 80)} ${(typeof body === 'string' ? body : JSON.stringify(body) ?? '').slice(0, 240)}`;
      if (tries === 6 || !(isUnknown(response) || response.status === 429)) return { ...response, asked };
      await sleep(500);
    }
  }

  transact = async (body, id = this.fresh()) => answerOf(await this.ask('PUT', `/v1/transactions/${id}`, body));

  read = async (queries, rest) => answerOf(await this.ask('POST', '/v1/reads', { queries, ...rest }));

  rows = async (channel, key, match) => (await this.read([{ channel, key, match }])).results[0];

  count = async (channel, key) => (await this.rows(channel, key))[0]?.count ?? 0;

  status = async (id, wait = '0s') => answerOf(await this.ask('GET', `/v1/workflows/${id}?wait=${wait}`));

  reply = (call, answer, query = '') => this.ask('POST', `/v1/replies/${call.token}${query}`, answer);

  /** A valid input, for a new buyer with 1,000 cents and a new item with 5 units. */
  async input(changes) {
    const [buyer, item] = [this.fresh(), this.fresh()];
    const put = [
      { channel: 'stock', key: item, tuple: {}, count: 5 },
      { channel: 'escrow', key: buyer, tuple: {}, count: 1000 },
    ];
    await this.transact({ put });
    return {
      buyer,
      lines: [{ item, quantity: 2, price: 125 }],
      suppliers: [{ name: 's1', keyed: true }],
      minQuotes: 1,
      quoteTimeoutMs: 600_000,
      approvalTimeoutMs: 600_000,
      ...changes,
    };
  }

  async purchase(changes, id = this.fresh()) {
    return this.start(await this.input(changes), id);
  }

  async start(input, id = this.fresh()) {
    const path = encodeURIComponent(id);
    answerOf(await this.ask('PUT', `/v1/workflows/${path}`, { type: 'purchase', input }), 202);
    const sends = (slot) => this.calls.filter((call) => call.request.order === id && slotOf(call) === slot);
    const call = async (slot, nth = 0) => {
      assert.ok(await until(now() + PATIENCE_MILLIS, () => sends(slot)[nth]), `${id} made no call ${nth + 1} to ${slot}`);
      return sends(slot)[nth];
    };
    const answers = { credit: { ok: true }, approver: { approved: true } };
    const answer = async (...slots) => {
      for (const slot of slots) (await call(slot)).respond(200, { ref: slot, ...(answers[slot] ?? { amount: 300, terms: 'net' }) });
    };
    const accept = async (slot) => {
      (await call(slot)).respond(202, '');
      return call(slot);
    };
    return { id, input, item: input.lines[0]?.item, sends, call, answer, accept, end: () => this.status(path, '40s') };
  }
}
