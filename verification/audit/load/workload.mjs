// Open-loop clients: they begin work at a steady rate, however the cluster is doing.
import { now, range, sleep } from '../rig/basics.mjs';
import { CHANNELS, KEYS, OPENING, purchase, query, transaction } from './orders.mjs';

const PURCHASES_PER_SECOND = 30;
const TRANSACTIONS_PER_SECOND = 15;
const READS_PER_SECOND_AND_NODE = 4;

export class Workload {
  unfinished = new Set();
  isStopped = false;
  #ids = [];
  #keys = [];
  #recentReceipts = [];
  #recentOrder = 'none';

  constructor(client, services, dice) {
    Object.assign(this, { client, services, dice });
  }

  async start() {
    await this.open('opening', OPENING, KEYS);
    const transfer = (id) => this.transact(id, transaction(this.dice, id, this.#recentReceipts));
    this.every(PURCHASES_PER_SECOND, (number) => this.buy(`po-${number}`, purchase(this.dice)));
    this.every(TRANSACTIONS_PER_SECOND, (number) => transfer(`tx-${number}`));
    for (const node of this.client.nodes) this.every(READS_PER_SECOND_AND_NODE, () => this.#read(node));
  }

  async open(id, opening, keys) {
    await this.transact(id, opening);
    this.#keys.push(...keys);
  }

  stop() {
    this.isStopped = true;
  }

  /** Asks for every outcome again and for every placement, and has each node read everything. */
  async takeStock() {
    const ids = [...this.#ids];
    const askers = range(32).map(async () => {
      for (let id; (id = ids.pop()); ) {
        await this.client.insist({ op: 'await', id }, 'GET', `/v1/workflows/${id}`);
        await this.client.insist({ op: 'place', id }, 'GET', `/v1/placement?workflow=${id}`);
      }
    });
    const everything = CHANNELS.map((channel) => ({ channel }));
    const readers = this.client.nodes.map(async (node) => {
      while (!(await this.client.read(() => node, everything, 2500, { last: true }))) await sleep(200);
    });
    const places = this.#keys.map((key) => this.client.insist({ op: 'place', key }, 'GET', `/v1/placement?key=${key}`));
    await Promise.all([...askers, ...readers, ...places]);
  }

  async every(perSecond, action) {
    const began = now();
    for (let number = 0; !this.isStopped; number++) {
      action(number);
      await sleep(began + (1000 * (number + 1)) / perSecond - now());
    }
  }

  buy(id, order) {
    this.#recentOrder = id;
    return this.launch(id, 'purchase', order);
  }

  /** Returns the final status. */
  launch(id, type, { input, script }) {
    this.services.scripts.set(id, script);
    const path = `/v1/workflows/${id}`;
    const start = () => this.client.insist({ op: 'start', id }, 'PUT', path, { type, input });
    return this.#track(id, async () => {
      let seen = await this.#perhapsTwice(start);
      if (this.dice.chance(0.08)) this.#cancelSoon(id, script);
      if (this.dice.chance(0.03)) {
        const other = { ...input, [type === 'purchase' ? 'buyer' : 'to']: 'other' };
        this.client.insist({ op: 'clash', id }, 'PUT', path, { type, input: other });
      }
      while (seen.answer.state === 'running') {
        // The documents ask this of an operator whose migration was interrupted.
        if (seen.answer.paused?.reason === 'migrating') await this.client.insist({ op: 'resume', id }, 'DELETE', `/v1/admin/pauses/${id}`);
        seen = await this.client.insist({ op: 'await', id }, 'GET', `${path}?wait=8s`);
      }
      return seen.answer;
    });
  }

  /** Aims at the moment of the last answer, where a cancel races the commit. */
  async #cancelSoon(id, script) {
    await sleep(Math.max(...Object.values(script).map(({ delay }) => delay)) + this.dice.between(-30, 60));
    await this.client.insist({ op: 'cancel', id }, 'DELETE', `/v1/workflows/${id}`);
  }

  transact(id, body) {
    const send = () => this.client.insist({ op: 'transact', id }, 'PUT', `/v1/transactions/${id}`, body);
    return this.#track(id, async () => {
      await this.#perhapsTwice(send);
      // Straight after an ack is when a stale node would show.
      if (this.dice.chance(0.3)) {
        const { channel, key } = (body.put ?? body.take)[0];
        this.client.read(() => this.dice.pick(this.client.nodes), [{ channel, key }], 1000);
      }
    });
  }

  #perhapsTwice(send) {
    if (this.dice.chance(0.1)) sleep(this.dice.pick([0, 0, 20, 3000])).then(send);
    return send();
  }

  async #track(id, work) {
    this.#ids.push(id);
    this.unfinished.add(id);
    const result = await work();
    this.unfinished.delete(id);
    return result;
  }

  #read(node) {
    const { queries, limit } = query(this.dice, this.#recentOrder);
    return this.client.read((page) => (page === 0 ? node : this.dice.pick(this.client.nodes)), queries, limit);
  }
}
