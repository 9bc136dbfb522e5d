// Readers of the change feed, jobs for a consumer, a schedule, offers that expire, and read-only workflows (programs/Office.java).
import { sleep, until } from '../rig/basics.mjs';
import { compile } from '../rig/programs.mjs';
import { ACCOUNTS, put } from './orders.mjs';

const FOLLOWED = ['coins', 'receipts', 'stock', 'orders'];
const TALLIED = ['jobs', 'jobs.dead', 'done', 'follow-ups', 'offers', 'lapsed', 'ticks'];
const CONSUMER = { kind: 'consumer', type: 'work', channel: 'jobs', keyField: 'queue', attempts: 2, limit: 64 };
const SCHEDULE = { kind: 'schedule', type: 'tick', input: {}, cron: '* * * * * *', overlap: 'allow', missed: 'all', timeField: 'at' };
const EXPIRY = { kind: 'expiry', channel: 'offers', field: 'until', moveTo: 'lapsed' };
const OFFERS_PER_SECOND = 3;

export class Office {
  #firstPosition;

  constructor(cluster, workload, dice) {
    Object.assign(this, { cluster, workload, client: workload.client, dice });
  }

  /** `command` is that of a build which has these features. */
  async start(command, jobsPerSecond) {
    const jar = await compile(command, 'Office');
    await this.client.insist({ op: 'deploy', program: 'office' }, 'POST', '/v1/admin/programs', jar);
    await this.client.insist({ op: 'define' }, 'PUT', '/v1/admin/triggers/worker', CONSUMER);
    await this.client.insist({ op: 'define' }, 'PUT', '/v1/admin/triggers/ticker', SCHEDULE);
    await this.client.insist({ op: 'define' }, 'PUT', '/v1/admin/triggers/sweeper', EXPIRY);
    const about = { op: 'read', snapshot: 'before-the-feed', page: 0 };
    const { answer } = await this.client.insist(about, 'POST', '/v1/reads', { queries: [{ channel: 'coins' }], limit: 1000 });
    this.#firstPosition = answer.position;
    FOLLOWED.forEach((channel) => this.#follow(channel));
    this.workload.every(jobsPerSecond, (number) => this.#submit(`job-${number}`));
    this.workload.every(OFFERS_PER_SECOND, (number) => this.#offer(`offer-${number}`));
    this.workload.every(2, () => this.#tally(this.dice.pick(ACCOUNTS)));
    this.workload.every(1, (number) => this.#census(`census-${number}`));
  }

  /** Waits for the last jobs, runs and expiries, counts them all, and reads two channels' feeds again from the start. */
  async takeStock(deadline) {
    if (!this.#firstPosition) return;
    await until(deadline, async () => {
      const { answer } = await this.client.insist({ op: 'peek' }, 'POST', '/v1/reads', { queries: [{ channel: 'jobs' }], limit: 1 });
      return answer.results?.[0].length === 0 && answer.next === null;
    });
    await this.#closeTriggers(deadline);
    const tallies = ACCOUNTS.map((key) => until(Infinity, () => this.#tally(key, { last: true })));
    await Promise.all([...tallies, this.#reread('coins'), this.#reread('receipts')]);
  }

  /** Waits until all that was due by now has happened, and then pauses the schedule. */
  async #closeTriggers(deadline) {
    const at = Date.now();
    this.client.record.push({ kind: 'closing', at });
    await until(deadline, async () => {
      const queries = [{ channel: 'offers' }, { channel: 'ticks', key: 'a0' }];
      const { answer } = await this.client.insist({ op: 'peek' }, 'POST', '/v1/reads', { queries, limit: 10_000 });
      const [offers = [], ticks = []] = answer.results ?? [];
      return !offers.some(({ tuple }) => tuple.until < at) && ticks.some(({ tuple }) => Date.parse(tuple.at) > at);
    });
    await this.client.insist({ op: 'pause' }, 'PUT', '/v1/admin/trigger-pauses/ticker');
    await until(deadline, async () => {
      const { answer } = await this.client.insist({ op: 'list' }, 'GET', '/v1/triggers');
      return !answer.triggers.find(({ name }) => name === 'ticker').running;
    });
  }

  async #follow(channel) {
    for (let after = this.#firstPosition; !this.workload.isStopped; await sleep(this.dice.pick([0, 20, 300]))) {
      const { answer } = await this.#page(channel, after, this.dice.pick([1, 7, 1000]), '2s');
      after = answer.next ?? after;
    }
  }

  async #reread(channel) {
    for (let answer = { next: this.#firstPosition }; answer.next && answer.changes?.length !== 0; ) {
      ({ answer } = await this.#page(channel, answer.next, 2000, '0s'));
    }
  }

  #page(channel, after, limit, wait) {
    const path = `/v1/changes?${new URLSearchParams({ channel, after, limit, wait })}`;
    return this.client.insist({ op: 'changes', channel, after, limit }, 'GET', path);
  }

  #submit(id) {
    const key = this.dice.pick(ACCOUNTS);
    const job = { id, fails: this.dice.chance(0.08), millis: this.dice.pick([0, 0, 50, 2000]) };
    return this.workload.transact(id, { put: [put('receipts', key, 1, { id }), put('jobs', key, this.dice.pick([1, 1, 3]), job)] });
  }

  /** One in ten has no time, and must stay. */
  #offer(id) {
    const key = this.dice.pick(ACCOUNTS);
    const offer = this.dice.chance(0.1) ? { id } : { id, until: Date.now() + this.dice.pick([-5000, 0, 3000, 20_000]) };
    return this.workload.transact(id, { put: [put('receipts', key, 1, { id }), put('offers', key, this.dice.pick([1, 1, 3]), offer)] });
  }

  #tally(key, about) {
    const queries = TALLIED.map((channel) => ({ channel, key }));
    return this.client.read(() => this.dice.pick(this.client.nodes), queries, 10_000, { op: 'tally', ...about });
  }

  /** Its requests carry no `id`, since the judge takes it for a read and not for a commit. */
  async #census(census) {
    const path = `/v1/workflows/${census}`;
    const body = { type: 'census', input: { keys: this.dice.shuffled(ACCOUNTS), pauseMs: this.dice.pick([0, 50, 800]) } };
    this.workload.unfinished.add(census);
    let seen = await this.client.insist({ op: 'census', census }, 'PUT', path, body);
    while (seen.answer.state === 'running') seen = await this.client.insist({ op: 'census', census }, 'GET', `${path}?wait=8s`);
    this.workload.unfinished.delete(census);
  }
}
