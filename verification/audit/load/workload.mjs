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
    for (const key of keys) await this.client.insist({ op: 'place', key }, 'GET', `/v1/placement?key=${key}`);
  }

  stop() {
    this.isStopped = true;
  }

  /** Asks for every outcome again, and has each node read everything. */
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
    await Promise.all([...askers, ...readers]);
  }

  async every(perSecond, action) {
    const began = now();
    for (let number = 0; !this.isStopped; number++) {
      action(number);
      await sleep(began + (1000 * (number + 1)) / perSecond - now());
    }
  }

  /** Returns the final status. */
  buy(id, { input, script }) {
    this.services.scripts.set(id, script);
    this.#recentOrder = id;
    const path = `/v1/workflows/${id}`;
    const start = () => this.client.insist({ op: 'start', id }, 'PUT', path, { type: 'purchase', input });
    return this.#track(id, async () => {
      let seen = await this.#perhapsTwice(start);
      if (this.dice.chance(0.08)) this.#cancelSoon(id, script);
      if (this.dice.chance(0.03)) {
        this.client.insist({ op: 'clash', id }, 'PUT', path, { type: 'purchase', input: { ...input, buyer: 'other' } });
      }
      while (seen.answer.state === 'running') {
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
