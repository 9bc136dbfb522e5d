// Tidewell's outside services. No two answers share a ref, so a result shows which one was used.
import { now, sleep } from '../rig/basics.mjs';

/** Names a call within its purchase, whatever key and token it came with. */
export function slotOf({ path, request }) {
  const service = path.split('/')[1];
  return { supplier: request.supplier, auditor: `report-${request.round}` }[service] ?? service;
}

export class Services {
  /** For each order, what the service behind each slot will do: `{manner, delay, says}`. */
  scripts = new Map();
  #seen = new Set();
  #refs = 0;

  constructor(client, record, dice) {
    Object.assign(this, { client, record, dice });
  }

  async onCall(call, { respond, hangUp }) {
    const slot = slotOf(call);
    const order = call.request.order;
    const script = this.scripts.get(order)?.[slot] ?? { manner: 'direct', delay: 0, says: {} };
    const isRepeat = this.#seen.has(`${order} ${slot}`);
    this.#seen.add(`${order} ${slot}`);
    const manner = script.manner === 'hang-up' && isRepeat ? 'direct' : script.manner;
    const answer = { ref: `r${++this.#refs}`, ...script.says };
    const event = { kind: 'call', ...call, order, slot, manner, answer, responded: null };
    this.record.push(event);
    const finish = (status, body = {}) => {
      event.responded = now();
      respond(status, body);
    };

    switch (manner) {
      case 'direct':
        await sleep(script.delay);
        return finish(200, answer);
      case 'fail':
        return finish(this.dice.pick([500, 503, 404, 429]), answer);
      case 'hang-up':
        return hangUp();
      case 'silent':
        return finish(202);
      case 'overtake':
        await Promise.race([this.#reply(event, ''), sleep(300)]);
        return finish(202);
      case 'later':
      case 'fail-later':
        finish(202);
        await sleep(script.delay);
        return this.#reply(event, manner === 'later' ? '' : '?status=500');
    }
  }

  async #reply({ order, slot, token, answer }, query) {
    const about = { op: 'reply', id: order, slot };
    const first = await this.client.insist(about, 'POST', `/v1/replies/${token}${query}`, answer);
    if (first.status === 200 && this.dice.chance(0.2)) {
      // The first answer stands, so this ref must never turn up in a result.
      await this.client.insist(about, 'POST', `/v1/replies/${token}`, { ...answer, ref: `second-${answer.ref}` });
    }
  }
}
