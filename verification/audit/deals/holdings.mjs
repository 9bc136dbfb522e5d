// Reservations are resized and renewed, while a rival takes what is free and tries for one copy more.
import { now, range, sleep, sum } from '../rig/basics.mjs';
import { putOf } from '../scenes/stage.mjs';
import { converse, dismiss, repeatWhile, standstill } from './talk.mjs';

const [STOCK, AT_FIRST] = [12, 4];
const [BRIEF_MILLIS, LONG_MILLIS] = [2000, 3_600_000];

export class Holdings {
  record = { holders: [] };
  #next = 0;

  constructor(stage) {
    this.stage = stage;
  }

  run = (isBusy) => repeatWhile(isBusy, 8, 300, () => this.#hold());

  async #hold() {
    const { stage } = this;
    const [id, steps] = [`r${this.#next++}`, []];
    let [stock, held] = [STOCK, AT_FIRST];
    const take = async (count, during) => {
      const { state, reason } = await stage.transact({ take: [{ channel: 'goods', key: id, match: {}, count }] });
      if (state === 'committed') stock -= count;
      return steps.push({ what: 'take', amount: count, during, outcome: reason ?? state, got: now() });
    };
    const change = async (what, amount) => {
      const { sent, answer } = await converse(stage, id, `m${steps.length}`, what, amount);
      steps.push({ what, amount, sent, answer });
      held = answer.amount;
    };

    await stage.transact({ put: [putOf('goods', id, {}, STOCK)] });
    await stage.start(id, 'holds', id, `${BRIEF_MILLIS}`);
    await change('renew', LONG_MILLIS);
    for (const _ of range(4)) {
      const size = stage.dice.between(1, stock + 2);
      await Promise.all([change('resize', size), take(stock - Math.min(held, size) + 1, true)]);
      await take(stock - held + 1);
      if (stock > held && stage.dice.chance(0.5)) await take(stage.dice.pick([1, stock - held]));
    }
    await sleep(BRIEF_MILLIS);
    await take(stock - held + 1);
    if (stage.dice.chance(0.25)) {
      await change('renew', BRIEF_MILLIS);
      while (stock > 0) await take(stock).then(() => sleep(300));
      await stage.ask('DELETE', `/v1/workflows/${id}`);
    } else await dismiss(stage, id);
    const end = await standstill(stage, id);
    this.record.holders.push({ id, steps, end });
  }

  async finish() {
    const { holders } = this.record;
    const left = new Map((await this.stage.rows('goods')).map(({ key, count }) => [key, count]));
    for (const holder of holders) holder.left = left.get(holder.id) ?? 0;
    const count = (kind) => sum(holders.map(({ steps }) => steps.filter(({ what }) => what === kind).length));
    return `reservations: ${holders.length} workflows, ${count('resize')} resizes, ${count('renew')} renewals and ${count('take')} rival takes`;
  }

  static *judge({ holders }) {
    for (const { id, steps, end, left } of holders) {
      let [stock, held, until] = [STOCK, AT_FIRST, Infinity];
      for (const step of steps) {
        const { what, amount, during, outcome, answer } = step;
        if (what === 'take') {
          const isRefused = outcome === (amount > stock ? 'no-match' : 'reserved');
          const isRight = step.got > until ? isRefused || outcome === 'committed' : during || amount > stock - held ? isRefused : outcome === 'committed';
          if (!isRight) yield `Q1, Q6: with ${held} of ${stock} reserved by ${id}, a rival got ${JSON.stringify(step)}`;
          if (outcome === 'committed') stock -= amount;
          continue;
        }
        const isGranted = what === 'renew' || amount <= stock;
        if (what === 'resize' && isGranted) held = amount;
        if (what === 'renew') until = step.sent + amount;
        if (answer.granted !== isGranted || answer.amount !== held) yield `Q6, Q7: ${id} should have ${held} of ${stock} after ${JSON.stringify(step)}`;
      }
      const isRight = stock === 0 ? end.reason === 'cancelled' && left === 0 : end.result === held && left === stock - held;
      if (!isRight) yield `Q6, B2: ${id} had ${held} of ${stock}, left ${left}, and ended as ${JSON.stringify(end)}`;
    }
  }

  static FORGERIES = {
    'a rival gets in during a resize': ({ holders }) => (holders[0].steps.find(({ during }) => during).outcome = 'committed'),
    'a resize grants more than there is': ({ holders }) => (holders.flatMap(({ steps }) => steps).find(({ answer }) => answer?.granted === false).answer.granted = true),
    'a commit takes copies that were given back': ({ holders }) => holders.find(({ end }) => end.state === 'committed').left--,
  };
}
