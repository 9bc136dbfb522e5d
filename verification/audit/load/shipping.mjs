// Shipments (programs/Shipping.java), and an operator who deploys new versions, migrates, and resends failed calls.
import { now, sleep, until } from '../rig/basics.mjs';
import { compile, repack } from '../rig/programs.mjs';
import { ACCOUNTS } from './orders.mjs';
import { refusals } from './retries.mjs';

const MILLIS_BETWEEN_DEPLOYS = 8000;
const IDS_PER_MIGRATION = 50;

export class Shipping {
  #version = 0;

  constructor(cluster, workload, dice, base) {
    Object.assign(this, { cluster, workload, client: workload.client, dice, base });
  }

  async start(perSecond) {
    await this.#deployShipping();
    this.workload.every(perSecond, (number) => this.#ship(`ship-${number}`));
    this.#keepMigrating();
    this.#keepResending();
  }

  /** Waits until no after-commit call is left. */
  drain(deadline) {
    return until(deadline, async () => {
      const { answer } = await this.client.insist({ op: 'list' }, 'GET', '/v1/calls');
      return answer.calls?.length === 0 && answer.next === null;
    });
  }

  #ship(id) {
    const { dice } = this;
    const [from, to] = dice.shuffled(ACCOUNTS);
    const input = { from, to, coins: dice.between(1, 3), pauseMs: dice.pick([0, 0, 300, 5000, 15_000]) };
    const later = (says) => ({ manner: 'later', says, delay: dice.pick([0, 200, 4000, 12_000]) });
    const direct = (says) => ({ manner: 'direct', says, delay: dice.between(0, 300) });
    const needsVersion = dice.chance(0.15) ? this.#version + 1 : 0;
    const script = {
      book: { ...dice.pick([later, direct])({ ok: dice.chance(0.9), needsVersion }), refusals: refusals(dice, 1) },
      label: dice.pick([later, direct])({}),
      notify: { ...direct({}), refusals: [...refusals(dice, 2), ...(dice.chance(0.1) ? [{ status: 400 }] : [])] },
    };
    return this.workload.launch(id, 'ship', { input, script });
  }

  async #deployShipping() {
    const jar = await compile(this.cluster.command, 'Shipping', this.#version);
    const path = `/v1/admin/programs?service=${encodeURIComponent(`courier=${this.base}/courier`)}`;
    await this.client.insist({ op: 'deploy', program: 'ship', release: this.#version }, 'POST', path, jar);
  }

  /** It goes on after the load has stopped, since paused shipments need a later version. */
  async #keepMigrating() {
    while (!this.workload.isStopped || this.workload.unfinished.size > 0) {
      await until(now() + MILLIS_BETWEEN_DEPLOYS, () => this.workload.isStopped);
      const release = ++this.#version;
      await this.#deployShipping();
      await this.#migrate(/^ship-/, release);
      if (release % 2 === 1 || this.workload.isStopped) continue;
      const jar = await repack(this.cluster.command, this.cluster.jar, release);
      await this.client.insist({ op: 'deploy', program: 'purchase', release }, 'POST', '/v1/admin/programs', jar);
      await this.#migrate(/^(po|retry|rush)-\d/, release);
    }
  }

  /** While the load is on, a fifth are left out. Those must stay on their version. */
  async #migrate(pattern, release) {
    const chosen = [...this.workload.unfinished].filter((id) => pattern.test(id) && (this.workload.isStopped || this.dice.chance(0.8)));
    const batches = [];
    while (chosen.length > 0 && batches.length < 10) batches.push(chosen.splice(0, IDS_PER_MIGRATION));
    await Promise.all(batches.map((ids) => this.client.insist({ op: 'migrate', release }, 'POST', '/v1/admin/migrations', { ids })));
  }

  async #keepResending() {
    for (; ; await sleep(1500)) {
      const { answer } = await this.client.insist({ op: 'list' }, 'GET', '/v1/calls?state=failed');
      const resend = ({ workflow: id }) => this.client.insist({ op: 'resend', id }, 'POST', `/v1/admin/calls/${id}`);
      await Promise.all((answer.calls ?? []).map(resend));
    }
  }
}
