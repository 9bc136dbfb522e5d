// The load on what came after the five promises: retries, migration, after-commit calls, the feed and consumers.
import { Dice, sleep, until } from '../rig/basics.mjs';
import { Office } from './office.mjs';
import { retriedPurchase } from './retries.mjs';
import { Shipping } from './shipping.mjs';

const RETRIED_PURCHASES_PER_SECOND = 6;
const SHIPMENTS_PER_SECOND = 8;
const JOBS_PER_SECOND = 5;
const FORMAT_OF_THE_FEED = 5;

export class Features {
  /** `base` is the URL of the services. */
  constructor(cluster, workload, seed, base) {
    Object.assign(this, { cluster, workload, dice: new Dice(seed) });
    this.shipping = new Shipping(cluster, workload, new Dice(seed + 1), base);
    this.office = new Office(cluster, workload, new Dice(seed + 2));
  }

  async start() {
    this.workload.client.record.push({ kind: 'features' });
    await this.shipping.start(SHIPMENTS_PER_SECOND);
    this.workload.every(RETRIED_PURCHASES_PER_SECOND, (number) => this.workload.buy(`retry-${number}`, retriedPurchase(this.dice)));
    const office = this.#openOffice();
    if (await this.#hasFeed()) await office;
  }

  /** The last follow-ups have no id to wait for, so they get a few seconds. */
  async drain(deadline) {
    await Promise.all([this.shipping.drain(deadline), sleep(3000)]);
    await this.office.takeStock(deadline);
  }

  /** A cluster that is yet to be upgraded gets this part of the load afterwards. */
  async #openOffice() {
    await until(Infinity, () => this.#hasFeed());
    await this.office.start(this.cluster.newCommand ?? this.cluster.command, JOBS_PER_SECOND);
  }

  async #hasFeed() {
    const layouts = await Promise.all(this.cluster.nodes.map(this.cluster.layout));
    const isNewest = (layout) => layout?.format >= FORMAT_OF_THE_FEED && layout.nodes.every(({ maxFormat }) => maxFormat === layout.format);
    return layouts.every(isNewest);
  }
}
