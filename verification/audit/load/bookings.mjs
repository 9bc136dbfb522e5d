// Bookings (programs/Bookings.java) of scarce seats, their guests' messages, rivals for the seats, new prices, and lists by label.
import { now, range, sleep, until } from '../rig/basics.mjs';
import { serve } from '../rig/door.mjs';
import { OUTSIDE } from '../rig/http.mjs';
import { compile } from '../rig/programs.mjs';
import { FOREVER, put, take } from './orders.mjs';
import { Participants } from './participants.mjs';

/** It has more seats than a run can reserve, so nobody may be told that others have them. */
export const ARENA = 'arena';
const SHOWS = ['show0', 'show1', 'show2', ARENA];
const GUESTS = range(12).map((index) => `guest${index}`);
export const FIXED_TARIFF = 'fixed';
const CHANGING_TARIFFS = ['tariff0', 'tariff1'];
/** Its price is taken away and put back, which rewinds a booking into the same requests. */
export const RETURNING_TARIFF = 'returning';
const TARIFFS = [FIXED_TARIFF, RETURNING_TARIFF, ...CHANGING_TARIFFS];
const OPENING = { put: [...SHOWS.map((show) => put('seats', show, show === ARENA ? 1_000_000 : 5)), ...TARIFFS.map((tariff) => put('prices', tariff, 1, { cents: 99 }))] };
// The documents free a reservation "a moment" after its workflow has ended.
const MOMENT_MILLIS = 5000;

export class Bookings {
  #greeted = new Set();
  #talks = [];
  #tariffs = new Map();

  constructor(cluster, workload, dice) {
    Object.assign(this, { cluster, workload, client: workload.client, dice });
  }

  async start() {
    const { workload, client, dice } = this;
    client.record.push({ kind: 'bookings' });
    await this.#deploy();
    await workload.open('box-office', OPENING, [...SHOWS, ...TARIFFS, ...GUESTS]);
    workload.every(4 * SHOWS.length, (number) => this.#book(`book-${number}`));
    workload.every((4 / 3) * SHOWS.length, (number) => workload.transact(`rival-${number}`, { take: [take('seats', dice.pick(SHOWS), dice.between(1, 2))] }));
    workload.every(SHOWS.length, (number) => workload.transact(`seats-${number}`, { put: [put('seats', dice.pick(SHOWS), dice.between(1, 7))] }));
    workload.every(0.5, (number) => this.#reprice(number));
    workload.every(5, () => client.read(this.#anyNode, [{ channel: 'seats' }], 1000));
    workload.every(2, () => this.#list(dice.pick(['guest', 'guest', 'extra']), dice.pick(GUESTS), dice.chance(0.7)));
    this.#withdrawAndReturn();
    this.#resolveConflicts();
  }

  /** Waits for the last replies and endings, and looks at what is left. */
  async drain(deadline) {
    await Promise.all(this.#talks);
    await until(deadline, async () => {
      const { answer } = await this.client.insist({ op: 'list' }, 'GET', '/v1/calls');
      return answer.calls?.length === 0 && answer.next === null;
    });
    await Promise.all(SHOWS.map((show) => this.#clear(show)));
    await Promise.all(GUESTS.flatMap((guest) => ['guest', 'extra'].map((label) => this.#list(label, guest, false))));
    await until(deadline, () => this.client.read(this.#anyNode, [{ channel: 'seats' }, { channel: 'tickets' }], 2500, { last: true }));
  }

  #anyNode = () => this.dice.pick(this.client.nodes);

  async #deploy() {
    const participants = new Participants(this.client.record, this.dice);
    const onCall = (call, means) => {
      participants.onCall(call, means);
      if (call.path !== '/bank/card' || this.#greeted.has(call.workflow)) return;
      this.#greeted.add(call.workflow);
      this.#talks.push(this.#talk(call.workflow));
    };
    const { http, h2c } = await serve(onCall, { host: OUTSIDE, port: 28410 });
    const services = Object.entries({ bank: http, ledger: h2c, desk: http }).map(([name, base]) => ['service', `${name}=${base}/${name}`]);
    const jar = await compile(this.cluster.command, 'Bookings');
    const { status, answer } = await this.client.insist({ op: 'deploy' }, 'POST', `/v1/admin/programs?${new URLSearchParams(services)}`, jar);
    if (status !== 200) throw new Error(`Bookings was not deployed: ${JSON.stringify(answer)}`);
  }

  #book(id) {
    const { dice } = this;
    const reserveMs = dice.pick([0, 1500, FOREVER, FOREVER, FOREVER]);
    const input = { show: dice.pick(SHOWS), seats: dice.pick([1, 1, 1, 1, 2, 2, 2, 15]), reserveMs, tariff: dice.pick(TARIFFS), to: dice.pick(GUESTS) };
    this.#tariffs.set(id, input.tariff);
    return this.workload.launch(id, 'book', { input, script: { cancel: { delay: dice.pick([0, 300, 2000]) } } });
  }

  #reprice(number) {
    const tariff = this.dice.pick(CHANGING_TARIFFS);
    return this.workload.transact(`price-${number}`, { take: [take('prices', tariff, 1)], put: [put('prices', tariff, 1, { cents: 100 + number })] });
  }

  async #withdrawAndReturn() {
    const { workload } = this;
    for (let number = 0; !workload.isStopped; number++) {
      await workload.transact(`withdraw-${number}`, { take: [take('prices', RETURNING_TARIFF, 1)] });
      await sleep(500);
      await workload.transact(`return-${number}`, { put: [put('prices', RETURNING_TARIFF, 1, { cents: 99 })] });
      await sleep(3000);
    }
  }

  /**
   * A new price changes a request that comes before the notes, which takes a waiver. A price that is missing for a moment
   * must take only a resume, and but for bug 1580 would take nothing. The fixed tariff gets no help.
   */
  async #resolveConflicts() {
    const { workload, client } = this;
    const resolve = ({ id, paused }) => {
      const [tariff, path] = [this.#tariffs.get(id), `/v1/admin/pauses/${id}?reason=conflict`];
      if (!paused) return;
      if (CHANGING_TARIFFS.includes(tariff)) return client.insist({ op: 'waive', id }, 'DELETE', `${path}&waive=true&pause=${paused.id}`);
      if (tariff === RETURNING_TARIFF) return client.insist({ op: 'resume', id }, 'DELETE', path);
    };
    while (!workload.isStopped || workload.unfinished.size > 0) {
      const { answer } = await client.insist({ op: 'list' }, 'GET', '/v1/workflows?reason=conflict&limit=200');
      await Promise.all((answer.workflows ?? []).map(resolve));
      await sleep(200);
    }
  }

  /** Two senders race each other, and a straggler races the last word. Every note is sent again after that. */
  async #talk(id) {
    const { dice } = this;
    const notes = [];
    const say = (name, wants) => {
      notes.push({ name, wants });
      return this.#send('note', id, { name, wants }, dice.pick(['0s', '5s']));
    };
    await Promise.all(['a', 'b'].map(async (sender) => {
      for (const turn of range(dice.between(1, 2))) await say(sender + turn, dice.chance(0.2) ? 'refusal' : 'reply');
    }));
    await this.client.insist({ op: 'await', id }, 'GET', `/v1/workflows/${id}`);
    await sleep(dice.pick([0, 200, 2000, 5000]));
    await Promise.all([say('last', dice.chance(0.1) ? 'abort' : 'commit'), sleep(dice.between(0, 30)).then(() => say('straggler', 'reply'))]);
    for (const note of notes) {
      let seen;
      do seen = await this.#send('note', id, note, '5s');
      while (seen.status === 202);
      if (seen.status === 200 && dice.chance(0.05)) await this.#send('clash', id, { ...note, wants: 'another' }, '0s');
    }
  }

  #send(op, id, note, wait) {
    return this.client.insist({ op, id }, 'PUT', `/v1/workflows/${id}/mailboxes/notes/${note.name}?wait=${wait}`, note);
  }

  /** Takes every seat that is left, which a reservation that has outlived its workflow would prevent. */
  async #clear(show) {
    await this.workload.transact(`last-seat-${show}`, { put: [put('seats', show, 1)] });
    const about = { op: 'read', snapshot: `clearance-${show}`, page: 0 };
    const { answer } = await this.client.insist(about, 'POST', '/v1/reads', { queries: [{ channel: 'seats', key: show }], limit: 1000 });
    const body = { take: [take('seats', show, answer.results[0][0].count)] };
    const clearance = { kind: 'clearance', show, tries: 0 };
    await until(now() + MOMENT_MILLIS, async () => {
      const id = `clear-${show}-${clearance.tries++}`;
      clearance.state = (await this.client.insist({ op: 'transact', id }, 'PUT', `/v1/transactions/${id}`, body)).answer.state;
      return clearance.state === 'committed';
    });
    this.client.record.push(clearance);
  }

  async #list(label, guest, onlyRunning) {
    const listing = { kind: 'listing', label, guest, onlyRunning, from: now(), ids: [] };
    const path = `/v1/workflows?label.${label}=${guest}&${onlyRunning ? 'state=running&limit=3' : 'limit=50'}`;
    for (let after = ''; ; ) {
      const { status, answer } = await this.client.insist({ op: 'list' }, 'GET', path + after);
      if (status !== 200) return;
      listing.ids.push(...answer.workflows.map(({ id }) => id));
      if (answer.next === null) break;
      after = `&after=${encodeURIComponent(answer.next)}`;
    }
    this.client.record.push({ ...listing, until: now() });
  }
}
