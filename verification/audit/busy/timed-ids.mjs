// Requests with timed ids are repeated while their outcomes are purged and the cluster forgets the ids.
import { randomUUID } from 'node:crypto';
import { groupBy, now, range, sleep } from '../rig/basics.mjs';
import { isUnknown } from '../rig/http.mjs';
import { inPool, putOf } from '../scenes/stage.mjs';

// With a short --outcome-retention, a new id gets its usual answer for this long.
const LIFETIME_MILLIS = 600_000;

function idAt(millis) {
  const time = Math.floor(millis).toString(16).padStart(12, '0');
  return `t~${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

export class TimedIds {
  record = { tries: [], marks: {} };
  /** Whether an id was too old at its first request, so that a shard has begun to forget ids. */
  hasForgotten = false;
  #requests = [];

  constructor(stage) {
    this.stage = stage;
  }

  async run(isBusy) {
    const { dice } = this.stage;
    const repeat = async (step) => {
      for (; isBusy(); await sleep(100)) await step();
    };
    await Promise.all([...range(3).map(() => repeat(() => this.#begin())), ...range(6).map(() => repeat(() => this.#requests.length > 0 && this.#try(dice.pick(this.#requests))))]);
  }

  /** Most ids are about to be too old, or just are. */
  async #begin() {
    const { dice } = this.stage;
    const madeAt = now() - (dice.chance(0.2) ? 0 : LIFETIME_MILLIS + dice.between(-100_000, 40_000));
    const id = idAt(madeAt);
    const request = dice.chance(0.5)
      ? { id, madeAt, path: `/v1/transactions/${id}`, body: { put: [putOf('marks', id)] } }
      : { id, madeAt, path: `/v1/workflows/${id}`, body: { type: 'marks', input: { key: '', mode: `${dice.pick([0, 0, 20_000])}` } } };
    this.#requests.push(request);
    let response = await this.#try(request);
    this.hasForgotten ||= response.status === 410;
    while (isUnknown(response) || response.status === 429) response = await sleep(100).then(() => this.#try(request));
  }

  async #try({ id, madeAt, path, body }) {
    const { stage } = this;
    const sent = now();
    const response = await stage.send(stage.dice.pick(stage.cluster.nodes), 'PUT', path, body, { timeout: 3000 });
    this.record.tries.push({ id, madeAt, sent, got: now(), status: response.status, state: response.answer?.state, position: response.answer?.position });
    return response;
  }

  async finish() {
    const { stage, record } = this;
    await inPool(this.#requests, 16, async (request) => {
      for (let response; isUnknown((response = await this.#try(request))) || response.status === 429 || response.answer.state === 'running'; ) await sleep(500);
    });
    const counts = await inPool(this.#requests, 16, async ({ id }) => [id, (await stage.rows('marks', id))[0]?.count ?? 0]);
    record.marks = Object.fromEntries(counts);
    const tooLate = counts.filter(([, count]) => count === 0).length;
    return `timed ids: ${counts.length} ids, of which ${tooLate} came too late, and ${record.tries.length} tries, of which ${record.tries.filter(({ status }) => status === 410).length} got 410`;
  }

  static *judge({ tries, marks }) {
    for (const [id, all] of groupBy(tries, ({ id }) => id)) {
      const accepted = all.filter(({ status }) => status === 200 || status === 202);
      const goneAt = Math.min(...all.filter(({ status }) => status === 410).map(({ got }) => got));
      const mayHaveRun = accepted.length > 0 || all.some(isUnknown);
      if (marks[id] > (mayHaveRun ? 1 : 0) || marks[id] < (accepted.length > 0 ? 1 : 0)) yield `Z1: ${id} ran ${marks[id]} times, after ${all.map(({ status }) => status)}`;
      if (new Set(accepted.map(({ position }) => position).filter(Boolean)).size > 1) yield `R1: ${id} has two outcomes`;
      if (accepted.some(({ sent }) => sent > goneAt)) yield `Z1: ${id} was accepted after a 410`;
      if (marks[id] === 0 && goneAt < all[0].madeAt + LIFETIME_MILLIS) yield `Z2: the new id ${id} got 410 within its lifetime`;
      if (all.some(({ status }) => status === 400 || status === 409)) yield `Z2: ${id} got ${all.map(({ status }) => status)}`;
    }
  }

  static FORGERIES = {
    'a forgotten id runs again': ({ tries, marks }) => (marks[tries[0].id] = 2),
    'an accepted request never runs': ({ tries, marks }) => (marks[tries.find(({ status }) => status === 202).id] = 0),
    'a young id is refused': ({ tries, marks }) => {
      tries.push({ id: 'forged', madeAt: now(), sent: now(), got: now(), status: 410 });
      marks.forged = 0;
    },
  };
}
