// Tidewell's outside services. No two answers share a ref, so a result shows which one was used.
import { now, sleep } from '../rig/basics.mjs';

/** Names a call within its purchase, whatever key and token it came with. */
export function slotOf({ path, request }) {
  const [, service, operation] = path.split('/');
  return { supplier: request.supplier, auditor: `report-${request.round}`, courier: operation }[service] ?? service;
}

export class Services {
  /** For each order, what the service behind each slot will do: `{manner, delay, says}`, after its `refusals`. */
  scripts = new Map();
  #sends = new Map();
  #refs = 0;

  constructor(client, record, dice) {
    Object.assign(this, { client, record, dice });
  }

  async onCall(call, { respond, hangUp }) {
    const slot = slotOf(call);
    const order = call.request.order;
    const script = this.scripts.get(order)?.[slot] ?? { manner: 'direct', delay: 0, says: {} };
    const earlier = this.#sends.get(`${order} ${slot}`) ?? 0;
    this.#sends.set(`${order} ${slot}`, earlier + 1);
    const refusal = script.refusals?.[earlier];
    const usual = script.manner === 'hang-up' && earlier > 0 ? 'direct' : script.manner;
    const manner = refusal ? (refusal.status ? 'refuse' : 'hang-up') : usual;
    const answer = { ref: `r${++this.#refs}`, ...script.says };
    const event = { kind: 'call', ...call, order, slot, manner, answer, ...refusal, responded: null };
    this.record.push(event);
    const finish = (status, body = {}, headers) => {
      event.responded = now();
      respond(status, body, headers);
    };

    switch (manner) {
      case 'direct':
        await sleep(script.delay);
        return finish(200, answer);
      case 'fail':
        return finish(this.dice.pick([500, 503, 404, 429]), answer);
      case 'refuse':
        finish(refusal.status, answer, refusal.retryAfter && { 'retry-after': `${refusal.retryAfter}` });
        return refusal.retryAfter > 1 && this.#inspect(order);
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

  /** Shows the judge whether a failed attempt was recorded. From then on, no fault excuses an early retry. */
  async #inspect(id) {
    await sleep(300);
    const event = await this.client.send(this.dice.pick(this.client.nodes), { op: 'inspect', id }, 'GET', `/v1/inspections/${id}`);
    if (event.status === 200) event.answer = { calls: event.answer.calls };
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
