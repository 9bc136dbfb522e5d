// A rush on two stalls: long runs of quick sales, until one has no stock or the other's buyer no money.
// Restocking races the last sales, and reads race them all. It is aimed at whatever guesses that a take will succeed.
import { range, sleep, until } from '../rig/basics.mjs';
import { FOREVER, put, take } from './orders.mjs';

const PRICE = 100;
const STALLS = [
  { item: 'fad0', buyer: 'fan0', scarce: { channel: 'stock', key: 'fad0', unit: 1 }, shortage: 'sold-out' },
  { item: 'fad1', buyer: 'fan1', scarce: { channel: 'escrow', key: 'fan1', unit: PRICE }, shortage: 'no-funds' },
];
const TILLS = ['till0', 'till1', 'till2'];
const KEYS = [...STALLS.flatMap(({ item, buyer }) => [item, buyer]), ...TILLS];
const OPENING = {
  put: [put('escrow', 'fan0', 1e10), put('stock', 'fad1', 1e10), ...TILLS.map((till) => put('coins', till, 50))],
};

const balances = ({ item, buyer }) => [{ channel: 'stock', key: item }, { channel: 'escrow', key: buyer }];
const QUERIES = [
  ...STALLS.flatMap(balances).map((query) => [query]),
  ...TILLS.map((key) => [{ channel: 'coins', key }]),
  TILLS.map((key) => ({ channel: 'coins', key })),
  STALLS.flatMap(balances),
  [{ channel: 'coins' }],
  [{ channel: 'stock' }, { channel: 'escrow' }],
];

export class Rush {
  #ids = 0;
  #shortages = new Map(STALLS.map((stall) => [stall, 0]));

  /** There are `perSecond` purchases, as many reads, and half as many transactions. */
  constructor(workload, dice, perSecond) {
    Object.assign(this, { workload, client: workload.client, dice, perSecond });
  }

  async start() {
    await this.workload.open('rush-opening', OPENING, KEYS);
    STALLS.forEach((stall) => this.#keep(stall));
    this.workload.every(this.perSecond, () => this.#buy());
    this.workload.every(this.perSecond, () => this.#read(this.dice.pick(QUERIES)));
    this.workload.every(this.perSecond / 2, () => this.#transfer());
  }

  /** Begins three seconds' purchases at once, and returns when half have ended: the freshest acks are the most at risk. */
  burst() {
    let awaited = Math.ceil(1.5 * this.perSecond);
    return new Promise((resolve) => {
      range(2 * awaited).forEach(() => this.#buy().then(() => --awaited === 0 && resolve()));
    });
  }

  async #buy() {
    const id = `rush-${this.#ids++}`;
    const stall = this.dice.pick(STALLS);
    const sellers = this.dice.chance(0.15) ? STALLS : [stall];
    const input = {
      buyer: stall.buyer,
      lines: sellers.map(({ item }) => ({ item, quantity: this.dice.pick([1, 1, 1, 2]), price: PRICE })),
      suppliers: [{ name: 's0', keyed: false }, { name: 's1', keyed: true }],
      minQuotes: 1,
      quoteTimeoutMs: FOREVER,
      approvalTimeoutMs: FOREVER,
    };
    // Both quotes are the same, so that `no-funds` can be judged to the cent.
    const quote = { amount: PRICE, terms: 'cash' };
    const script = {
      s0: this.#promptly(quote),
      s1: this.#promptly(quote),
      credit: this.#promptly({ ok: true }),
      approver: this.#promptly({ approved: true }),
    };
    const { reason } = await this.workload.buy(id, { input, script });
    if (reason === stall.shortage) this.#shortages.set(stall, this.#shortages.get(stall) + 1);
    if (this.dice.chance(0.2)) this.#read([this.dice.pick(balances(stall))]);
  }

  #promptly(says) {
    const manner = this.dice.weighted({ direct: 85, later: 10, overtake: 5 });
    return { manner, says, delay: this.dice.between(0, this.dice.chance(0.02) ? 1500 : 20) };
  }

  /** Restocks only once a purchase has gone short, at once or after a dry spell. */
  async #keep(stall) {
    const { channel, key, unit } = stall.scarce;
    while (!this.workload.isStopped) {
      const seconds = this.dice.pick([0, 0.1, 2, 6, 12]);
      const count = unit * Math.ceil(1 + (seconds * this.perSecond) / 2);
      await this.#transact({ put: [put(channel, key, count)] });
      const before = this.#shortages.get(stall);
      if (seconds > 5 && this.dice.chance(0.5)) await this.#clearOut(stall, 500 * seconds);
      await until(Infinity, () => this.#shortages.get(stall) > before || this.workload.isStopped);
      await sleep(this.dice.pick([0, 0, 20, 300, 1500]));
    }
  }

  /** Takes nearly all that is left in one go, so that nothing has warned of the shortage. */
  async #clearOut({ scarce: { channel, key, unit } }, afterMillis) {
    await sleep(afterMillis);
    const about = { op: 'read', snapshot: `clearance-${this.#ids++}`, page: 0 };
    const { answer } = await this.client.insist(about, 'POST', '/v1/reads', { queries: [{ channel, key }], limit: 1000 });
    const count = (answer.results?.[0][0]?.count ?? 0) - unit * this.dice.between(0, 10);
    if (count > 0) await this.#transact({ take: [take(channel, key, count)] });
  }

  #transfer() {
    const [from, to] = this.dice.shuffled(TILLS);
    const coins = this.dice.between(1, 9);
    return this.#transact({ take: [take('coins', from, coins)], put: [put('coins', to, coins)] });
  }

  async #transact(body) {
    if (!this.workload.isStopped) await this.workload.transact(`rush-tx-${this.#ids++}`, body);
  }

  #read = (queries) => this.client.read(() => this.dice.pick(this.client.nodes), queries, 1000);
}
