// Who may vote: broken links, reboots, dropped voters and old disks, under the ledger's load. At most a minority ever loses a disk.
import fs from 'node:fs';
import { randomBytes } from 'node:crypto';
import { now, range, sleep } from '../rig/basics.mjs';
import { fermata, hostOf } from '../rig/cluster.mjs';
import { inPool, Ledger, putOf, within } from './stage.mjs';

const DROPPED_AFTER_MILLIS = 31_000;
// How long a wrong majority is given to show itself, and a right one to serve.
const TRAP_MILLIS = 15_000;
const SERVICE_SECONDS = 45;

const withLedger = (shape, play) => async (stage) => {
  const nodes = await stage.up(...shape);
  const ledger = new Ledger(stage);
  await sleep(2000);
  await play(stage, stage.choices.shuffled(nodes));
  await ledger.close();
};

async function expectService(stage, when) {
  const from = now();
  const serves = await stage.serves(SERVICE_SECONDS);
  stage.expect(serves, `B1, U1: nothing is served for ${SERVICE_SECONDS} s ${when}`);
  if (serves) stage.note(`it served ${Math.round(now() - from)} ms ${when}`);
  await sleep(1500);
}

const urlsOf = (nodes) => nodes.map(({ http }) => http).join();
const drain = (stage, node) => fermata('drain', node.id, '--cluster', urlsOf(stage.present()));

/** Each node must answer a commit, a read and an idle poll of the feed. */
async function expectEveryNodeToAnswer(stage, name) {
  const put = range(40).map((index) => putOf('probes', `k${index}`));
  await Promise.all(stage.cluster.nodes.map(async (node) => {
    let position;
    const answers = (method, path, body) => within(20, async () => {
      const { status, answer } = await stage.send(node, method, path, body, { timeout: 8000 });
      position ??= status === 200 ? answer.position : undefined;
      return status === 200;
    });
    const isAnswered =
      (await answers('PUT', `/v1/transactions/${node.id}-${name.replace(/\W/g, '-')}`, { put })) &&
      (await answers('POST', '/v1/reads', { queries: [{ channel: 'probes' }] })) &&
      (await answers('GET', `/v1/changes?channel=quiet&after=${position}&wait=1s`));
    stage.expect(isAnswered, `R18, F5: ${node.id} left a commit, a read or a poll unanswered for 20 s, with ${name}`);
  }));
}

/** Faults in any order, with no wait for a recovery. The first nodes, a minority, are those whose disks go bad. */
async function wander(stage, nodes) {
  const { choices } = stage;
  const frail = nodes.slice(0, stage.cluster.replicas >> 1);
  for (const node of frail) await stage.copyDisk(node);
  const running = () => nodes.filter((node) => !stage.dead.has(node));
  const steps = {
    kill: () => stage.kill(choices.pick(running())),
    stop: () => Promise.resolve(choices.pick(running())).then((node) => stage.stop(node).then(() => stage.powerOff(node))),
    power: () => stage.powerOff(choices.pick(running())),
    cut: () => stage.heal().then(() => stage.cutOff(choices.pick(nodes))),
    heal: () => stage.heal(),
    copy: () => stage.copyDisk(choices.pick(frail)),
    async spoil() {
      const node = choices.pick(frail);
      await stage.powerOff(node);
      await stage.spoilDisk(node, choices.pick(['old', 'old', 'empty']));
      stage.revive(node);
    },
    start: () => stage.revive(choices.pick([...stage.dead])),
  };
  for (let step = 0; step < 24; step++) {
    const isShort = stage.dead.size > frail.length;
    await steps[choices.weighted({ ...(!isShort && { kill: 1, stop: 1, power: 2 }), cut: 1, heal: 2, copy: 1, spoil: 1.5, start: 3 * stage.dead.size })]();
    await sleep(stage.dead.size === 1 && choices.chance(0.2) ? 25_000 : choices.between(0, 6000));
  }
}

export const LINKS = {
  'R18, F5: each link of three nodes breaks, one way and both ways': withLedger([3, 3], async (stage, nodes) => {
    for (const [a, b] of nodes.flatMap((a) => nodes.filter((b) => b !== a).map((b) => [a, b]))) {
      for (const bothWays of a.id < b.id ? [false, true] : [false]) {
        await stage.cluster.drop([a], [b]);
        if (bothWays) await stage.cluster.drop([b], [a]);
        await sleep(stage.choices.between(0, 3000));
        await expectEveryNodeToAnswer(stage, `no link from ${a.id} to ${b.id}${bothWays ? ' or back' : ''}`);
        await stage.heal();
      }
    }
  }),
};

export const VOTERS = {
  'B1: a dropped voter makes a majority with one that stayed': withLedger([3, 3], async (stage, [dropped, lost, stayed]) => {
    await stage.copyDisk(dropped);
    await stage.kill(dropped);
    await sleep(DROPPED_AFTER_MILLIS);
    await stage.kill(lost);
    stage.revive(dropped);
    await expectService(stage, 'after a dropped voter had returned to one that stayed');
    // Whatever those two have saved, the third and an old disk must not go on without it.
    await stage.kill(stayed);
    await stage.powerOff(dropped);
    await stage.spoilDisk(dropped, 'old');
    stage.revive(dropped, lost);
    await sleep(TRAP_MILLIS);
  }),
  'U2: a dropped voter meets an old disk, and then an empty one': withLedger([3, 3], async (stage, [dropped, frail, witness]) => {
    await stage.kill(dropped);
    await sleep(DROPPED_AFTER_MILLIS);
    await stage.copyDisk(frail);
    await sleep(3000);
    await stage.kill(witness);
    for (const how of ['old', 'empty']) {
      await stage.powerOff(frail);
      await stage.spoilDisk(frail, how);
      stage.revive(...[frail, dropped].filter((node) => stage.dead.has(node)));
      await sleep(TRAP_MILLIS);
    }
  }),
  'B1, U2: four of five replicas serve after power cuts, and two old disks do not': withLedger([5, 5], async (stage, [gone, first, second, behind, witness]) => {
    await stage.kill(gone);
    await sleep(3000);
    for (const node of [first, second]) {
      await stage.powerOff(node);
      stage.revive(node);
      await sleep(10_000);
    }
    await expectService(stage, 'after power cuts of two, one at a time, with one of five gone');
    for (const node of [first, second]) await stage.copyDisk(node);
    await stage.cutOff(behind);
    await sleep(5000);
    await stage.kill(witness);
    await stage.powerOff(first, second);
    for (const node of [first, second]) await stage.spoilDisk(node, 'old');
    await stage.heal();
    stage.revive(gone, first, second);
    await sleep(TRAP_MILLIS);
  }),
};

export const WANDERINGS = {
  'U1, U2: faults in any order on three replicas': withLedger([3, 3], wander),
  'U1, U2: faults in any order on five replicas': withLedger([5, 5], wander),
};

export const MEMBERS = {
  'N7, N8: a node joins, a dead one is rebuilt on it, and a second may then die': withLedger([3, 3], async (stage, [lost, second, third]) => {
    const { cluster } = stage;
    const blank = cluster.twinOf(third);
    const joiner = { id: 'n4', http: blank.http, peer: third.peer.replace(hostOf(third), '127.0.1.99'), log: blank.log, command: blank.command.map((word) => (word === third.id ? 'n4' : word)) };
    cluster.nodes.push(joiner);
    stage.revive(joiner);
    await stage.untilReady();
    await stage.kill(lost);
    const isWhole = ({ replicas, waiting, lag }) => replicas.length === 3 && !replicas.includes(lost.id) && Object.keys(waiting).length === 0 && Object.keys(lag).length === 3;
    stage.expect(await within(90, () => stage.layout().then(({ shards, sequencer }) => [sequencer, ...shards].every(isWhole))), 'N7: the replicas of a dead node were not rebuilt in 90 s');
    await drain(stage, lost);
    cluster.nodes.splice(cluster.nodes.indexOf(lost), 1);
    stage.dead.delete(lost);
    await stage.kill(second);
    await stage.spoilDisk(second, 'empty');
    await expectService(stage, 'after the loss of a second founder');
  }),
};

export const LOSSES = {
  async 'B1: a shard that has its majority is read without most of the control group'(stage) {
    await stage.up(7, 3, [], 12);
    const keys = range(60).map((index) => `k${index}`);
    await stage.transact({ put: keys.map((key) => putOf('stock', key)) });
    const homes = await inPool(keys, 10, (key) => stage.shardOf(`key=${key}`));
    const { shards, sequencer } = await stage.layout();
    const lost = sequencer.replicas.slice(0, (sequencer.replicas.length >> 1) + 1);
    const key = keys.find((_, index) => shards[homes[index]].replicas.filter((id) => lost.includes(id)).length < 2);
    await stage.kill(...lost.map(stage.nodeOf));
    stage.expect(await stage.inTime(30, stage.rows('stock', key)), `B1: ${key} cannot be read for 30 s, though its shard has a majority`);
  },
  async 'N2, B1: each replica has damage, and each tuple is whole on two'(stage) {
    const nodes = await stage.up(3, 3, ['--scrub-rate=64'], 1);
    const texts = range(200).map(() => randomBytes(300_000).toString('base64'));
    for (const [index, text] of texts.entries()) await stage.transact({ put: [putOf('heavy', `k${index}`, { text })] });
    for (const node of nodes) await stage.stop(node);
    for (const [index, { data }] of nodes.entries()) {
      // The bit is flipped inside a text of its own on each node, wherever a table holds that.
      const tables = fs.readdirSync(data, { recursive: true }).filter((name) => /\.(sst|blob)$/.test(name)).map((name) => `${data}/${name}`);
      const hits = tables.filter((file) => {
        const bytes = fs.readFileSync(file);
        const text = texts[10 + 20 * index];
        const at = range(20).map((piece) => bytes.indexOf(text.substr(200_000 + 100 * piece, 24))).find((place) => place >= 0);
        if (at === undefined) return false;
        bytes[at] ^= 1;
        fs.writeFileSync(file, bytes);
        return true;
      });
      stage.expect(hits.length > 0, `the scene found nothing to damage in ${data}`);
    }
    stage.revive(...nodes);
    await sleep(15_000);
    const reading = inPool(texts, 4, async (text, index) => stage.expect((await stage.rows('heavy', `k${index}`))[0]?.tuple.text === text, `B1: k${index} has changed`));
    stage.expect(await stage.inTime(60, reading), 'N2, B1: not every tuple could be read in a minute');
    const metric = async (node, name) => Number(new RegExp(`^${name}\\S* (\\S+)`, 'm').exec((await stage.send(node, 'GET', '/metrics')).answer)?.[1]);
    const isMended = async (node) => (await metric(node, 'fermata_storage_damage_total')) > 0 && (await metric(node, 'fermata_storage_damaged_replicas')) === 0;
    stage.expect(await within(60, async () => (await Promise.all(nodes.map(isMended))).every(Boolean)), 'N2: the damage was not found and mended on every node in a further minute');
    await expectService(stage, 'after the damage');
  },
};
