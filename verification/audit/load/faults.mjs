// The faults. Each begins on a cluster that is whole and ready, and undoes itself.
import { now, sleep, sum, until } from '../rig/basics.mjs';
import { isAlive } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';

export class Faults {
  constructor(cluster, record, dice, rush) {
    Object.assign(this, { cluster, record, dice, rush });
  }

  /** The most telling come first, since a slow machine does not reach the end. */
  plan = {
    'kill a minority': async () => {
      const nodes = this.minority();
      await this.cluster.kill(nodes);
      await Promise.all([...nodes.map((node) => this.cluster.copyDisk(node)), sleep(1500)]);
      this.copied = nodes;
      this.cluster.start(nodes);
    },
    'freeze a minority': () => this.frozen(this.minority(), () => sleep(4000)),
    'cut off the sequencer': async () => {
      const [node] = this.minority();
      await this.cluster.cutOff([node]);
      await this.during({ kind: 'isolation', node: node.id }, () => sleep(4000));
      await this.cluster.heal();
    },
    'empty-disk trap': () => this.trap((node) => this.cluster.wipeDisk(node)),
    'kill all': () => this.restart(this.cluster.nodes, () => {}),
    'old-disk trap': () => this.trap((node) => this.cluster.rollBackDisk(node)),
    'freeze a majority': () => {
      const nodes = this.majority().slice(0, this.quorum);
      return this.frozen(nodes, () => sleep(100).then(() => this.outage(nodes, () => sleep(3000))));
    },
    'roll back a minority': () => this.restart(this.copied, (node) => this.cluster.rollBackDisk(node)),
    'wipe a minority': () => this.restart(this.minority(), (node) => this.cluster.wipeDisk(node)),
    'deafen a node': async () => {
      const [node] = this.minority();
      await this.cluster.drop(this.cluster.nodes.filter((other) => other !== node), [node]);
      await sleep(2500);
      await this.cluster.heal();
    },
    'kill a majority': async () => {
      const nodes = this.majority().slice(0, this.quorum);
      await this.cluster.kill(nodes);
      await this.outage(nodes, () => sleep(4000));
      this.cluster.start(nodes);
    },
  };

  /** For a rush: single links, and the worst of the others just after a burst of commits. */
  rushPlan = {
    'break a link': () => this.#withBrokenLink({ bothWays: true }, () => sleep(6000)),
    'kill a minority after a burst': this.#afterBurst('kill a minority'),
    'cut off the sequencer': this.plan['cut off the sequencer'],
    'kill all after a burst': this.#afterBurst('kill all'),
    'break a link one way': () => this.#withBrokenLink({ bothWays: false }, () => sleep(6000)),
    'empty-disk trap after a burst': this.#afterBurst('empty-disk trap'),
    'roll back a minority after a burst': this.#afterBurst('roll back a minority'),
    'break a link and freeze a third node': () =>
      this.#withBrokenLink({ bothWays: true }, async (others) => {
        await sleep(3000);
        await this.frozen([this.dice.pick(others)], () => sleep(3000));
      }),
    'old-disk trap after a burst': this.#afterBurst('old-disk trap'),
    'wipe a minority after a burst': this.#afterBurst('wipe a minority'),
    'freeze a minority after a burst': this.#afterBurst('freeze a minority'),
  };

  /** Goes through a plan once, and begins no fault after `lastStart`. */
  async inflict(plan, lastStart, deadline) {
    for (const [name, fault] of Object.entries(plan)) {
      const known = await until(lastStart, async () => (this.layout = await this.#settledLayout()));
      if (!known || now() > lastStart) {
        this.record.push({ kind: 'skipped', name });
        continue;
      }
      await this.during({ kind: 'fault', name }, async () => {
        await fault();
        const repaired = now();
        if (!(await until(deadline, () => this.recovered()))) this.record.push({ kind: 'unready', name, millis: now() - repaired });
      });
      await sleep(1500);
    }
  }

  get quorum() {
    return Math.floor(this.cluster.replicas / 2) + 1;
  }

  /**
   * A write reaches a bare majority, which then dies. One of those comes back with a spoilt disk, and meets the
   * replicas that missed the write. If they went on together, acknowledged commits would be lost.
   */
  async trap(spoil, [spoilt, ...others] = this.majority()) {
    const witnesses = others.slice(0, this.quorum - 1);
    await this.frozen([spoilt], () => this.cluster.copyDisk(spoilt));
    await this.cluster.cutOff(others.slice(this.quorum - 1));
    await sleep(3000);
    await this.cluster.kill([spoilt, ...witnesses]);
    await spoil(spoilt);
    await this.cluster.heal();
    this.cluster.start([spoilt]);
    await this.outage([spoilt, ...witnesses], async () => {
      await this.untilLive(spoilt);
      await sleep(3500);
    });
    this.cluster.start(witnesses);
  }

  untilLive = (node) => until(now() + 20_000, async () => (await exchange(node.http, 'GET', '/health/live')).status === 200);

  #afterBurst(name) {
    return async () => {
      await this.rush.burst();
      await this.plan[name]();
    };
  }

  /** The link is one that commits need: between the sequencer's leader and a shard's. */
  async #withBrokenLink({ bothWays }, meanwhile) {
    const { sequencer, shards } = this.layout;
    const leads = ({ id }) => Number(shards.some(({ leader }) => leader === id)) + 2 * Number(id === sequencer.leader);
    const nodes = this.dice.shuffled(this.cluster.nodes).sort((a, b) => leads(b) - leads(a));
    const [from, to] = this.dice.shuffled(nodes.slice(0, 2));
    await this.cluster.drop([from], [to]);
    if (bothWays) await this.cluster.drop([to], [from]);
    await meanwhile(nodes.slice(2));
    await this.cluster.heal();
  }

  async restart(nodes, meanwhile) {
    await this.cluster.kill(nodes);
    await Promise.all(nodes.map(meanwhile));
    this.cluster.start(nodes);
  }

  frozen(nodes, meanwhile) {
    return this.during({ kind: 'freeze' }, async () => {
      this.cluster.signal(nodes, 'SIGSTOP');
      await meanwhile();
      this.cluster.signal(nodes, 'SIGCONT');
    });
  }

  /** Notes which shards have no majority while `absent` are away. Replicas may move, so it asks twice. */
  async outage(absent, meanwhile) {
    const present = this.cluster.nodes.filter((node) => !absent.includes(node));
    const lacksMajority = ({ replicas }) => present.filter(({ id }) => replicas.includes(id)).length < this.quorum;
    const outage = { kind: 'outage', absent: absent.map(({ id }) => id), shards: [] };
    await this.during(outage, async () => {
      await meanwhile();
      const after = (await this.cluster.layout(present[0])) ?? this.layout;
      const lost = this.layout.shards.filter((shard, index) => [shard, after.shards[index]].every(lacksMajority));
      outage.shards = lost.map(({ id }) => id);
      outage.committing = sum(after.shards.map(({ committing }) => committing));
    });
  }

  async during(event, action) {
    this.record.push(Object.assign(event, { from: now(), until: Number.MAX_SAFE_INTEGER }));
    await action();
    event.until = now();
  }

  async recovered() {
    for (const node of this.cluster.nodes.filter((node) => !isAlive(node))) {
      this.record.push({ kind: 'crash', node: node.id, at: now() });
      this.cluster.start([node]);
    }
    return this.cluster.isReady();
  }

  async #settledLayout() {
    const layout = (await this.recovered()) && (await this.cluster.layout(this.cluster.nodes[0]));
    return layout && [layout.sequencer, ...layout.shards].every(({ leader }) => leader) ? layout : null;
  }

  /** The largest minority, beginning with the sequencer's leader. */
  minority() {
    const isLeader = ({ id }) => id === this.layout.sequencer.leader;
    const nodes = this.dice.shuffled(this.cluster.nodes).sort((a, b) => isLeader(b) - isLeader(a));
    return nodes.slice(0, this.quorum - 1);
  }

  /** One shard's replicas, ordered so that the loss of the first majority spares the sequencer where it can. */
  majority() {
    const inSequencer = (id) => Number(this.layout.sequencer.replicas.includes(id));
    const overlap = ({ replicas }) => replicas.filter(inSequencer).length;
    const [shard] = this.dice.shuffled(this.layout.shards).sort((a, b) => overlap(a) - overlap(b));
    const ids = this.dice.shuffled(shard.replicas).sort((a, b) => inSequencer(a) - inSequencer(b));
    return ids.map((id) => this.cluster.nodes.find((node) => node.id === id));
  }
}
