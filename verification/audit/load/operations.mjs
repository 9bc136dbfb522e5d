// What operators do to a cluster, and what happens to its machines: resharding, upgrades, reboots, replacement and slowness.
import { now, sleep, until } from '../rig/basics.mjs';
import { exchange } from '../rig/http.mjs';
import { Faults } from './faults.mjs';
import { KEYS, put } from './orders.mjs';

const PATIENCE_MILLIS = 60_000;
// The documents say that a group of three has dropped a node that has been down for 30 s.
const DROPPED_AFTER_MILLIS = 31_000;

export class Operations extends Faults {
  #probes = 0;

  constructor(cluster, record, dice, workload) {
    super(cluster, record, dice);
    this.workload = workload;
  }

  /** It comes before every outage, since the judge knows only the placement at the end. */
  resharding = {
    'reshard, with a kill, a cut and a wipe': () => this.#reshard(this.layout.shards.length + 5),
  };

  machines = {
    'throttle a node': async () => {
      const nodes = this.minority().slice(0, 1);
      for (const end = now() + 10_000; now() < end; await sleep(20)) {
        this.cluster.signal(nodes, 'SIGSTOP');
        await sleep(80);
        this.cluster.signal(nodes, 'SIGCONT');
      }
    },
    'replaced-machine trap': async () => {
      const nodes = this.majority();
      await this.restart([nodes[0]], (node) => this.cluster.putAside(node));
      await until(now() + PATIENCE_MILLIS, () => this.recovered());
      await this.trap((node) => this.cluster.bringBack(node), nodes);
    },
    'lose a fifth of the packets of a node': async () => {
      const [node] = this.minority();
      await this.cluster.drop([node], this.cluster.nodes.filter((other) => other !== node), 20);
      await sleep(10_000);
      await this.cluster.heal();
    },
    'a hung machine wakes after it was replaced': async () => {
      const [node] = this.minority();
      const twin = this.cluster.twinOf(node);
      await this.frozen([node], async () => {
        await sleep(3000);
        this.cluster.start([twin]);
        await until(now() + PATIENCE_MILLIS / 2, async () => (await exchange(twin.http, 'GET', '/health/ready')).status === 200);
      });
      await sleep(6000);
      await this.cluster.kill([twin]);
    },
  };

  /** For three nodes. */
  reboots = {
    'a clean reboot while another node is down': () => this.#rebootAlone(2000, (node) => this.cluster.stop(node)),
    'an old disk with a used token': async () => {
      const [absent, node, holder] = this.dice.shuffled(this.cluster.nodes);
      await this.cluster.kill([absent]);
      await sleep(2000);
      await this.cluster.stop(node);
      await this.cluster.copyDisk(node);
      this.cluster.reboot(node);
      await this.#expectService();
      await this.cluster.kill([node, holder]);
      await this.cluster.rollBackDisk(node);
      this.cluster.reboot(node);
      this.cluster.start([absent]);
      await this.outage([node, holder], async () => {
        await Promise.all([node, absent].map((each) => this.untilLive(each)));
        await sleep(4000);
      });
      this.cluster.start([holder]);
    },
    'a power cut long after another node died': () => this.#rebootAlone(DROPPED_AFTER_MILLIS, (node) => this.cluster.kill([node])),
    'reboot all': () => this.restart(this.cluster.nodes, (node) => this.cluster.eraseMarks(node)),
  };

  /** The cluster runs the old build. One node gets the new one too early, and one is killed in place of its stop. */
  async upgrade() {
    const { nodes } = this.cluster;
    const [first, last] = [nodes[0], nodes.at(-1)];
    const oldCommand = first.command;
    const format = async () => Math.max(...(await Promise.all(nodes.map(this.cluster.layout))).map((layout) => layout?.format ?? 0));
    const event = { kind: 'upgrade', before: await format() };
    this.record.push(event);

    await this.during({ kind: 'fault', name: 'stop all for an upgrade' }, async () => {
      await this.cluster.stop(last);
      last.command = this.cluster.upgraded(last);
      this.cluster.start([last]);
      await sleep(5000);
      event.mixed = (await this.cluster.layout(first))?.format;
      await Promise.all([this.cluster.kill([first]), ...nodes.slice(1, -1).map((node) => this.cluster.stop(node))]);
      for (const node of nodes.slice(0, -1)) node.command = this.cluster.upgraded(node);
      this.cluster.start(nodes.slice(0, -1));
      await until(now() + PATIENCE_MILLIS, () => this.recovered());
    });
    await until(now() + PATIENCE_MILLIS, async () => (await format()) > event.before);
    await sleep(3000);
    Object.assign(event, { after: await format(), switched: now() });
    await this.#restartAs(first, first.command, async () => (event.exitOfOldBuild = await this.cluster.exitCodeOf(oldCommand)));
  }

  async restartInTurn(rounds) {
    for (let round = 0; round < rounds; round++) {
      for (const node of this.cluster.nodes) await this.#restartAs(node, node.command);
    }
  }

  /** As the documents say: SIGTERM, start, and wait until it is ready. That must lose and repeat nothing. */
  #restartAs(node, command, meanwhile) {
    return this.during({ kind: 'rolling', node: node.id }, async () => {
      await this.cluster.stop(node);
      this.record.push({ kind: 'exit', node: node.id, at: now() });
      await meanwhile?.();
      node.command = command;
      this.cluster.start([node]);
      await until(now() + PATIENCE_MILLIS, () => this.recovered());
      await sleep(2000);
    });
  }

  async #reshard(shards) {
    const serving = async () => (await this.cluster.layout(this.dice.pick(this.cluster.nodes)))?.shards.length ?? 0;
    const blows = [
      () => this.restart(this.minority(), () => sleep(500)),
      () => this.cluster.cutOff([this.dice.pick(this.cluster.nodes)]).then(() => sleep(3000)).then(this.cluster.heal),
      () => this.restart([this.dice.pick(this.cluster.nodes)], (node) => this.cluster.wipeDisk(node)),
    ];
    await this.workload.client.insist({ op: 'reshard' }, 'PUT', '/v1/admin/shards', { shards });
    // Each blow comes shortly after a split has ended, and so during the next one.
    for (const blow of blows) {
      const before = await serving();
      await until(now() + PATIENCE_MILLIS, async () => before === shards || (await serving()) > before);
      await sleep(this.dice.between(0, 800));
      await blow();
    }
    await until(now() + 2 * PATIENCE_MILLIS, async () => (await serving()) === shards);
  }

  async #rebootAlone(afterMillis, stop) {
    const [absent, node] = this.dice.shuffled(this.cluster.nodes);
    await this.cluster.kill([absent]);
    await sleep(afterMillis);
    await stop(node);
    this.cluster.reboot(node);
    await this.#expectService();
    this.cluster.start([absent]);
  }

  /** Keeps things as they are until a transaction on every shard has committed, or patience is lost. */
  #expectService() {
    const id = `probe-${this.#probes++}`;
    const probe = () => this.workload.transact(id, { put: KEYS.map((key) => put('receipts', key, 1, { id })) });
    return this.during({ kind: 'service' }, () => Promise.race([probe(), sleep(PATIENCE_MILLIS)]));
  }
}
