// Half of the new workflows get a ramp's program, and an operator moves waiting ones to either program.
import { groupBy, range, sleep } from '../rig/basics.mjs';
import { converse, dismiss, repeatWhile, standstill } from './talk.mjs';

export class Ramps {
  record = { movers: [] };
  #next = 0;

  /** `hashes` are those of the default program and of the ramp's. */
  constructor(stage, hashes) {
    Object.assign(this, { stage, hashes });
  }

  run = (isBusy) => repeatWhile(isBusy, 3, 400, () => this.#move());

  async #migrate(id, to) {
    for (;; await sleep(200)) {
      const [{ outcome }] = (await this.stage.ask('POST', '/v1/admin/migrations', { ids: [id], to: this.hashes[to].slice(0, 8) })).results;
      if (outcome !== 'unknown') return { to, outcome };
    }
  }

  async #move() {
    const { stage } = this;
    const [id, migrations] = [`v${this.#next++}`, []];
    await stage.start(id, 'moves', '');
    await converse(stage, id, 'hello', 'hello');
    for (const _ of range(stage.dice.between(0, 2))) migrations.push(await this.#migrate(id, stage.dice.pick([0, 1])));
    await dismiss(stage, id);
    this.record.movers.push({ id, migrations, end: await standstill(stage, id) });
  }

  finish() {
    const { movers } = this.record;
    const calls = groupBy(this.stage.calls, ({ workflow }) => workflow);
    for (const mover of movers) mover.screenings = new Set(calls.get(mover.id)?.map(({ key }) => key)).size;
    const outcomes = [...groupBy(movers.flatMap(({ migrations }) => migrations), ({ outcome }) => outcome)].map(([outcome, { length }]) => `${length} ${outcome}`);
    return `ramp: ${movers.length} workflows, of which ${movers.filter(({ screenings }) => screenings > 0).length} began on it. Migrations: ${outcomes.join(', ')}`;
  }

  /** Only the ramp's program screens, so a workflow that began on it cannot go back. */
  static *judge({ movers }) {
    if (new Set(movers.map(({ screenings }) => screenings)).size < 2) yield 'M6: one program got all new workflows';
    for (const { id, migrations, end, screenings } of movers) {
      let version = screenings;
      for (const { to, outcome } of migrations) {
        // A repeat of a migration that has taken effect says "current".
        const wanted = to === version ? ['current'] : screenings > 0 ? ['refused'] : ['migrated', 'current'];
        if (!wanted.includes(outcome)) yield `M7: the migration of ${id} from ${version} to ${to} was ${outcome}`;
        if (outcome !== 'refused') version = to;
      }
      if (screenings > 1 || end.result !== `${version} ${screenings > 0}`) yield `M7, M8: ${id} ended as ${JSON.stringify(end)} after ${screenings} screenings and ${JSON.stringify(migrations)}`;
    }
  }

  static FORGERIES = {
    'a migration is lost': ({ movers }) => (movers.find(({ end }) => end.result === '1 false').end.result = '0 false'),
    'a patch is true where the old code had passed': ({ movers }) => (movers.find(({ end }) => end.result === '1 false').end.result = '1 true'),
  };
}
