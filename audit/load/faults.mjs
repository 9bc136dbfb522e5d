// The faults. Each begins on a cluster that is whole and ready, and undoes itself.
import { equal, now, sleep, sum, until } from '../rig/basics.mjs';
import { isAlive } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';

export class Faults {
  constructor(cluster, record, dice) {
    Object.assign(this, { cluster, record, dice });
  }

  /** The most telling come first, since a slow machine does not reach the end. */
  plan = {
    'kill a minority': async () => {
      const nodes = this.#minority();
      await this.cluster.kill(nodes);
      await Promise.all([...nodes.map((node) => this.cluster.copyDisk(node)), sleep(1500)]);
      this.copied = nodes;
      this.cluster.start(nodes);
    },
    'freeze a minority': () => this.#frozen(this.#minority(), () => sleep(4000)),
    'cut off the sequencer': async () => {
      const [node] = this.#minority();
      await this.cluster.cutOff([node]);
      await this.#during({ kind: 'isolation', node: node.id }, () => sleep(4000));
      await this.cluster.heal();
    },
    'empty-disk trap': () => this.#trap((node) => this.cluster.wipeDisk(node)),
    'kill all': () => this.#restart(this.cluster.nodes, () => {}),
    'old-disk trap': () => this.#trap((node) => this.cluster.rollBackDisk(node)),
    'freeze a majority': () => {
      const nodes = this.#majority().slice(0, this.quorum);
      return this.#frozen(nodes, () => sleep(100).then(() => this.#outage(nodes, () => sleep(3000))));
    },
    'roll back a minority': () => this.#restart(this.copied, (node) => this.cluster.rollBackDisk(node)),
    'wipe a minority': () => this.#restart(this.#minority(), (node) => this.cluster.wipeDisk(node)),
    'deafen a node': async () => {
      const [node] = this.#minority();
      await this.cluster.drop(this.cluster.nodes.filter((other) => other !== node), [node]);
      await sleep(2500);
      await this.cluster.heal();
    },
    'kill a majority': async () => {
      const nodes = this.#majority().slice(0, this.quorum);
      await this.cluster.kill(nodes);
      await this.#outage(nodes, () => sleep(4000));
      this.cluster.start(nodes);
    },
  };

  /** Goes through the plan once, and begins no fault after `lastStart`. */
  async inflict(lastStart, deadline) {
    for (const [name, fault] of Object.entries(this.plan)) {
      const known = await until(lastStart, async () => (this.layout = await this.#settledLayout()));
      if (!known || now() > lastStart) {
        this.record.push({ kind: 'skipped', name });
        continue;
      }
      await this.#during({ kind: 'fault', name }, async () => {
        await fault();
        await until(deadline, () => this.#recovered());
      });
      await sleep(1500);
    }
  }

  /** A loaded machine causes elections of its own, and those may lose calls as a fault does. */
  async watchElections() {
    for (let before, from = now(); ; await sleep(300)) {
      const asked = now();
      const layout = await this.cluster.layout(this.dice.pick(this.cluster.nodes));
      if (!layout) continue;
      const leaders = [layout.shards.map(({ leader }) => leader), layout.nodes.map(({ up }) => up)];
      if (before && !equal(before, leaders)) this.record.push({ kind: 'election', from, until: now() });
      [before, from] = [leaders, asked];
    }
  }

  get quorum() {
    return Math.floor(this.cluster.replicas / 2) + 1;
  }

  /**
   * A write reaches a bare majority, which then dies. One of those comes back with a spoilt disk, and meets the
   * replicas that missed the write. If they went on together, acknowledged commits would be lost.
   */
  async #trap(spoil) {
    const [spoilt, ...others] = this.#majority();
    const witnesses = others.slice(0, this.quorum - 1);
    await this.#frozen([spoilt], () => this.cluster.copyDisk(spoilt));
    await this.cluster.cutOff(others.slice(this.quorum - 1));
    await sleep(3000);
    await this.cluster.kill([spoilt, ...witnesses]);
    await spoil(spoilt);
    await this.cluster.heal();
    this.cluster.start([spoilt]);
    await this.#outage([spoilt, ...witnesses], async () => {
      await until(now() + 20_000, async () => (await exchange(spoilt.http, 'GET', '/health/live')).status === 200);
      await sleep(3500);
    });
    this.cluster.start(witnesses);
  }

  async #restart(nodes, meanwhile) {
    await this.cluster.kill(nodes);
    await Promise.all(nodes.map(meanwhile));
    this.cluster.start(nodes);
  }

  #frozen(nodes, meanwhile) {
    return this.#during({ kind: 'freeze' }, async () => {
      this.cluster.signal(nodes, 'SIGSTOP');
      await meanwhile();
      this.cluster.signal(nodes, 'SIGCONT');
    });
  }

  /** Notes which shards have no majority while `absent` are away. Replicas may move, so it asks twice. */
  async #outage(absent, meanwhile) {
    const present = this.cluster.nodes.filter((node) => !absent.includes(node));
    const lacksMajority = ({ replicas }) => present.filter(({ id }) => replicas.includes(id)).length < this.quorum;
    const outage = { kind: 'outage', absent: absent.map(({ id }) => id), shards: [] };
    await this.#during(outage, async () => {
      await meanwhile();
      const after = (await this.cluster.layout(present[0])) ?? this.layout;
      const lost = this.layout.shards.filter((shard, index) => [shard, after.shards[index]].every(lacksMajority));
      outage.shards = lost.map(({ id }) => id);
      outage.committing = sum(after.shards.map(({ committing }) => committing));
    });
  }

  async #during(event, action) {
    this.record.push(Object.assign(event, { from: now(), until: Number.MAX_SAFE_INTEGER }));
    await action();
    event.until = now();
  }

  async #recovered() {
    for (const node of this.cluster.nodes.filter((node) => !isAlive(node))) {
      this.record.push({ kind: 'crash', node: node.id, at: now() });
      this.cluster.start([node]);
    }
    return this.cluster.isReady();
  }

  async #settledLayout() {
    const layout = (await this.#recovered()) && (await this.cluster.layout(this.cluster.nodes[0]));
    return layout && [layout.sequencer, ...layout.shards].every(({ leader }) => leader) ? layout : null;
  }

  /** The largest minority, beginning with the sequencer's leader. */
  #minority() {
    const isLeader = ({ id }) => id === this.layout.sequencer.leader;
    const nodes = this.dice.shuffled(this.cluster.nodes).sort((a, b) => isLeader(b) - isLeader(a));
    return nodes.slice(0, this.quorum - 1);
  }

  /** One shard's replicas, ordered so that the loss of the first majority spares the sequencer where it can. */
  #majority() {
    const inSequencer = (id) => Number(this.layout.sequencer.replicas.includes(id));
    const overlap = ({ replicas }) => replicas.filter(inSequencer).length;
    const [shard] = this.dice.shuffled(this.layout.shards).sort((a, b) => overlap(a) - overlap(b));
    const ids = this.dice.shuffled(shard.replicas).sort((a, b) => inSequencer(a) - inSequencer(b));
    return ids.map((id) => this.cluster.nodes.find((node) => node.id === id));
  }
}
