// More starts than the cluster can take, from clients that give up on some and then repeat them with Fermata-Repeat.
import { groupBy, now, sleep } from '../rig/basics.mjs';
import { isUnknown } from '../rig/http.mjs';
import { inPool } from '../scenes/stage.mjs';
import { repeatWhile } from './talk.mjs';

const CLIENTS = 1500;

export class Flood {
  record = { tries: [], receipts: {} };
  #accepted = [];
  #next = 0;

  constructor(stage) {
    this.stage = stage;
  }

  run(isBusy) {
    const { dice } = this.stage;
    const again = (isMarked) => repeatWhile(isBusy, 8, 100, () => this.#accepted.length > 0 && this.#try(dice.pick(this.#accepted.slice(dice.pick([0, -20]))), isMarked));
    return Promise.all([repeatWhile(isBusy, CLIENTS, 200, () => this.#begin()), again(true), again(false)]);
  }

  async #begin() {
    const id = `f${this.#next++}`;
    let response = await this.#try(id, false, this.stage.dice.chance(0.2) ? this.stage.dice.between(20, 600) : undefined);
    while (isUnknown(response)) response = await sleep(300).then(() => this.#try(id, true));
    if (response.status === 202) this.#accepted.push(id);
  }

  async #try(id, isMarked, timeout) {
    const { stage } = this;
    const [sent, headers] = [now(), isMarked ? { 'fermata-repeat': 'true' } : {}];
    const response = await stage.send(stage.dice.pick(stage.present()), 'PUT', `/v1/workflows/${id}`, { type: 'toils', input: { key: '', mode: '' } }, { headers, timeout });
    this.record.tries.push({ id, isMarked, sent, got: now(), status: response.status, position: response.answer?.position, detail: response.answer?.detail });
    return response;
  }

  async finish() {
    const { stage, record } = this;
    await inPool(this.#accepted, 50, stage.end.bind(stage));
    record.receipts = Object.fromEntries((await stage.rows('receipts')).map(({ key, count }) => [key, count]));
    const acceptedAt = new Map(record.tries.filter(({ status }) => status === 202).toReversed().map(({ id, got }) => [id, got]));
    const repeats = (mark) => {
      const tries = record.tries.filter(({ id, sent, isMarked }) => isMarked === mark && sent > acceptedAt.get(id));
      return `${tries.filter(({ status }) => status === 429).length} of ${tries.length}`;
    };
    const refused = record.tries.filter(({ status }) => status === 429).length;
    stage.expect(refused > this.#accepted.length / 10, 'the flood was no overload');
    return `flood: ${this.#accepted.length} accepted, ${refused} tries refused and ${record.tries.filter(isUnknown).length} unknown. Of the repeats of accepted starts, ${repeats(true)} were refused with the header, and ${repeats(false)} without`;
  }

  static *judge({ tries, receipts }) {
    for (const [id, all] of groupBy(tries, ({ id }) => id)) {
      const accepted = all.filter(({ status }) => status === 202);
      const [least, most] = [accepted.length > 0, accepted.length > 0 || all.some(isUnknown)].map(Number);
      const runs = receipts[id] ?? 0;
      if (runs < least || runs > most) yield `R4, R19: ${id} ran ${runs} times, after ${all.map(({ status }) => status)}`;
      if (new Set(accepted.map(({ position }) => position).filter(Boolean)).size > 1) yield `R1: ${id} has two outcomes`;
      if (all.some((one) => !isUnknown(one) && one.status !== 202 && one.status !== 429)) yield `R15: ${id} got ${all.map(({ status }) => status)}`;
      const refusal = all.find(({ isMarked, status, sent }) => isMarked && status === 429 && accepted.some(({ got }) => got < sent));
      if (refusal) yield `R28: a marked repeat was refused after a 202: ${JSON.stringify(refusal)}`;
    }
  }

  static FORGERIES = {
    'a refused start runs': ({ tries, receipts }) => (receipts[[...groupBy(tries, ({ id }) => id)].find(([, all]) => all.every(({ status }) => status === 429))[0]] = 1),
    'an accepted start is dropped': ({ tries, receipts }) => delete receipts[tries.find(({ status }) => status === 202).id],
    'a marked repeat is refused': ({ tries }) => tries.push({ ...tries.find(({ status }) => status === 202), isMarked: true, status: 429, sent: now() }),
  };
}
