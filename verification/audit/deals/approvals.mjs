// A price changes under a workflow that waits for approvals, and an operator deals with the pauses.
import { groupBy, now, sleep } from '../rig/basics.mjs';
import { putOf } from '../scenes/stage.mjs';
import { converse, dismiss, insist, repeatWhile, standstill } from './talk.mjs';

const [FIRST, SECOND, THIRD, TOO_DEAR] = [900, 1234, 4321, 90_000];

/** For each plan, the prices that its pauses must name, and the price that it commits or the reason of its abort. */
const PLANS = {
  renamed: { pauses: [], end: FIRST },
  peeks: { pauses: [], end: FIRST },
  'too dear': { pauses: [], end: 'too-dear' },
  accepted: { pauses: [SECOND], end: SECOND },
  'changed again': { pauses: [SECOND, THIRD], end: THIRD },
  'put back': { pauses: [SECOND], end: FIRST },
  cancelled: { pauses: [SECOND], end: 'cancelled' },
  shows: { pauses: [SECOND, SECOND], end: 'cancelled' },
  raced: { pauses: [SECOND], end: SECOND },
};

const names = (pause, cents) => pause.detail.includes(`"cents":${cents}`);

export class Approvals {
  record = { deals: [], budgets: [] };
  #next = 0;

  constructor(stage) {
    this.stage = stage;
  }

  async run(isBusy) {
    await this.#spend();
    await Promise.all([repeatWhile(isBusy, 1, 200, () => this.#spend()), repeatWhile(isBusy, 16, 300, () => this.#deal())]);
  }

  /** The budget that every workflow peeks at counts up. */
  async #spend() {
    const [cents, sent] = [this.record.budgets.length, now()];
    await this.stage.transact({ take: cents > 0 ? [{ channel: 'budgets', key: 'a', match: {} }] : [], put: [putOf('budgets', 'a', { cents, note: '' })] });
    this.record.budgets.push({ sent, got: now() });
  }

  /** All tries have one stamp, so that none can accept a later pause. */
  async #resume(id, query) {
    const { stamp } = (await insist(this.stage, 'POST', '/v1/stamps')).answer;
    const { status } = await insist(this.stage, 'DELETE', `/v1/admin/pauses/${id}?${query}stamp=${stamp}`, undefined, { unstamped: true });
    this.stage.expect(status === 200, `D3: the resume of ${id} got ${status}`);
  }

  async #deal() {
    const { stage } = this;
    const [id, plan] = [`a${this.#next++}`, stage.dice.pick(Object.keys(PLANS))];
    const deal = { id, plan, prices: [], pauses: [] };
    const setPrice = async (cents, note = '') => {
      const take = deal.prices.length > 0 ? [{ channel: 'prices', key: id, match: {} }] : [];
      deal.prices.push({ cents, position: (await stage.transact({ take, put: [putOf('prices', id, { cents, note })] })).position });
    };
    const stands = async (counts) => {
      deal.end = await standstill(stage, id, counts);
      if (deal.end.paused) deal.pauses.push({ ...deal.end.paused, orders: (await stage.rows('orders', id)).length });
      return deal.end.paused;
    };
    const accept = () => this.#resume(id, `accept=true&pause=${deal.end.paused.id}&`);
    const rename = async () => {
      for (const note of ['one', 'two', 'three']) await sleep(stage.dice.between(0, 30)).then(() => setPrice(FIRST, note));
    };

    await setPrice(FIRST);
    deal.startedAt = now();
    await stage.start(id, 'approves', id, plan);
    const renaming = plan === 'renamed' && rename();
    deal.approval = await converse(stage, id, 'approval', 'approve');
    if (plan === 'renamed') await Promise.all([renaming.then(rename), sleep(stage.dice.between(0, 200)).then(() => dismiss(stage, id))]);
    else if (plan === 'raced') await Promise.all([sleep(stage.dice.between(0, 20)).then(() => setPrice(SECOND)), dismiss(stage, id)]);
    else await setPrice(plan === 'too dear' ? TOO_DEAR : SECOND).then(() => dismiss(stage, id));

    if (await stands()) {
      if (plan === 'changed again') await setPrice(THIRD).then(() => accept()).then(() => stands((pause) => names(pause, THIRD)));
      if (plan === 'put back') await setPrice(FIRST, 'back').then(() => this.#resume(id, ''));
      else if (PLANS[plan].end === 'cancelled' && plan !== 'shows') await stage.ask('DELETE', `/v1/workflows/${id}`);
      else await accept();
      if (await stands()) deal.end = await stage.ask('DELETE', `/v1/workflows/${id}`);
    }
    this.record.deals.push(deal);
  }

  async finish() {
    const { stage, record } = this;
    const [orders, mails] = [groupBy(await stage.rows('orders'), ({ key }) => key), groupBy(stage.calls, ({ workflow }) => workflow)];
    for (const deal of record.deals) {
      deal.orders = orders.get(deal.id) ?? [];
      deal.mails = (mails.get(deal.id) ?? []).map(({ key, text, arrived }) => ({ key, text, arrived }));
    }
    const count = (test) => record.deals.filter(test).length;
    const races = `${count(({ plan, pauses }) => plan === 'raced' && pauses.length === 0)} of ${count(({ plan }) => plan === 'raced')} races won`;
    return `approvals: ${record.deals.length} workflows, ${count(({ pauses }) => pauses.length > 0)} paused, ${count(({ plan }) => plan === 'renamed')} with harmless changes, ${races}`;
  }

  static *judge({ deals, budgets }) {
    for (const { id, plan, prices, pauses, startedAt, approval, end, orders, mails } of deals) {
      const wanted = plan === 'raced' && pauses.length === 0 ? PLANS.renamed : PLANS[plan];
      const isRight = (pause, index) => pause.reason === 'conflict' && names(pause, wanted.pauses[index]) && Boolean(pause.acceptable) === (plan !== 'shows') && pause.orders === 0;
      if (pauses.length !== wanted.pauses.length || !pauses.every(isRight)) yield `D1, D2, D3: ${id} (${plan}) had the pauses ${JSON.stringify(pauses)}`;
      if ((end.result?.cents ?? end.reason) !== wanted.end) yield `D2, D3: ${id} (${plan}) ended as ${JSON.stringify(end)}`;
      if (new Set(mails.map(({ key, text }) => `${key} ${text}`)).size !== 1) yield `D1, B4: ${id} sent the mails ${JSON.stringify(mails)}`;
      if (orders.length !== (end.state === 'committed' ? 1 : 0)) yield `B1, B2: ${id} is ${end.state}, and has ${orders.length} orders`;
      if (end.state !== 'committed') continue;
      const { cents, budget, approvedAt } = end.result;
      if (orders.some(({ tuple, count }) => count !== 1 || tuple.cents !== cents)) yield `B2: ${id} returned ${cents}, and put ${JSON.stringify(orders)}`;
      if (plan !== 'peeks' && prices.findLast(({ position }) => position < end.position)?.cents !== cents) yield `B3: ${id} committed ${cents} at ${end.position}, among ${JSON.stringify(prices)}`;
      const wasCurrent = budgets[budget].sent < mails[0]?.arrived && !(budgets[budget + 1]?.got < startedAt);
      if (!wasCurrent || parseInt(mails[0].text) !== budget) yield `D4: ${id} committed the budget ${budget}, and mailed ${mails[0]?.text}`;
      // The node's clock and the audit's are read apart.
      const isInTime = approval.sent - 50 <= approvedAt && approvedAt <= approval.got + 50;
      if (approvedAt !== approval.answer.amount || !isInTime) yield `D5: ${id} committed the time ${approvedAt} for ${JSON.stringify(approval)}`;
    }
  }

  static FORGERIES = {
    'a new price is committed on an old approval': ({ deals }) => (deals.find(({ plan }) => plan === 'accepted').pauses = []),
    'an accept covers a later change': ({ deals }) => deals.find(({ plan }) => plan === 'changed again').pauses.pop(),
    'a harmless change repeats a mail': ({ deals }) => deals.find(({ plan }) => plan === 'renamed').mails.push({ key: 'other', text: '' }),
    'a replay peeks anew': ({ deals }) => deals.find(({ plan }) => plan === 'renamed').end.result.budget++,
    'a replay moves the time of an approval': ({ deals }) => deals.find(({ plan }) => plan === 'renamed').end.result.approvedAt++,
    'a commit follows the change of its price': ({ deals }) => deals.find(({ plan }) => plan === 'renamed').prices.push({ cents: SECOND, position: '' }),
  };
}
