// The commands, cluster.json, and what a node says about the cluster.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import http2 from 'node:http2';
import { json } from 'node:stream/consumers';
import { now, range, until } from '../rig/basics.mjs';
import { fermata, hostOf, isAlive } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';
import { answerOf } from './desk.mjs';

export const OBSERVING = {
  async 'cluster.json and /v1/cluster describe the cluster'(desk) {
    const { nodes, shards, sequencer } = answerOf(await desk.ask('GET', '/v1/cluster'));
    for (const [index, { id, http, peer, data, log, command }] of desk.cluster.nodes.entries()) {
      const [host, port] = [`127.0.1.${index + 1}`, 28000 + 2 * index];
      assert.deepEqual([http, peer], [`http://${host}:${port}`, `${host}:${port + 1}`]);
      assert.ok([data, log, command[0]].every((path) => path.startsWith('/')) && !log.startsWith(`${data}/`));
      assert.ok(nodes.some((node) => node.id === id && node.http === http && node.up === true));
    }
    assert.deepEqual(shards.map(({ id }) => id), range(8));
    assert.ok(shards.every(({ committing }) => Number.isInteger(committing)));
    assert.ok([sequencer, ...shards].every(({ leader, replicas }) => replicas.length === 3 && replicas.includes(leader)));
  },

  async 'a node listens on its own address alone, and connects to its peers from it'({ cluster }) {
    const sockets = execFileSync('ss', ['-Htanp'], { encoding: 'utf8' }).replace(/\[::ffff:|\]/g, '').split('\n');
    for (const node of cluster.nodes) {
      const own = sockets.filter((line) => line.includes(`pid=${node.pid},`)).map((line) => line.split(/\s+/));
      assert.ok(own.length > 2);
      for (const [state, , , local, remote] of own) {
        const isBound = state === 'LISTEN' || cluster.nodes.some(({ peer }) => peer === remote);
        assert.ok(!isBound || local.startsWith(`${hostOf(node)}:`), `${node.id}: ${state} ${local} ${remote}`);
      }
    }
  },

  async 'every node gives the same placement, metrics and probes'(desk) {
    for (const query of ['key=i7', 'workflow=po-17', 'key=%C3%A9']) {
      const shards = new Set();
      for (const _ of desk.cluster.nodes) shards.add(answerOf(await desk.ask('GET', `/v1/placement?${query}`)).shard);
      assert.ok(shards.size === 1 && range(8).includes([...shards][0]));
    }
    assert.match(answerOf(await desk.ask('GET', '/metrics')), /^# TYPE fermata_/m);
    // A new node is not ready during its warm-up, which the documents limit to 25 s from its start.
    const isWarmingUp = async ({ http }) => /warming up/.test((await exchange(http, 'GET', '/health/ready')).answer?.detail);
    await until(desk.cluster.upAt + 25_000, async () => !(await Promise.all(desk.cluster.nodes.map(isWarmingUp))).includes(true));
    for (const probe of ['live', 'ready']) answerOf(await desk.ask('GET', `/health/${probe}`));
  },

  async '5,000 waits share one HTTP/2 connection'(desk) {
    const purchase = await desk.purchase();
    const session = http2.connect(desk.cluster.nodes[0].http, { maxSessionMemory: 200 });
    const [settings] = await once(session, 'remoteSettings');
    assert.ok(settings.maxConcurrentStreams >= 5000, `${settings.maxConcurrentStreams} streams`);
    const waits = range(5000).map(() => json(session.request({ ':path': `/v1/workflows/${purchase.id}?wait=60s` })));
    await desk.status(purchase.id, '5s');
    await purchase.answer('s1', 'credit', 'approver');
    const states = (await Promise.all(waits)).map(({ state, detail }) => state ?? detail);
    assert.deepEqual([...new Set(states)], ['committed']);
    session.close();
  },
};

/** These disturb the cluster, so they run alone and in this order. */
export const DISTURBING = {
  async 'up starts only the nodes that are down, and down keeps data and waiting workflows'(desk) {
    const { cluster } = desk;
    const purchase = await desk.purchase();
    const call = await purchase.accept('approver');
    answerOf(await desk.reply(await purchase.accept('s1'), { ref: 'kept', amount: 1, terms: '' }));
    answerOf(await desk.reply(await purchase.accept('credit'), { ref: 'kept', ok: true }));

    const pids = cluster.nodes.map(({ pid }) => pid);
    await cluster.kill([cluster.nodes[2]]);
    await fermata('up', '--dir', cluster.dir);
    cluster.reload();
    assert.deepEqual(cluster.nodes.map((node, index) => isAlive(node) && node.pid === pids[index]), [true, true, false]);
    assert.ok(await until(now() + 30_000, () => cluster.isReady()));

    const byHand = cluster.nodes[1];
    await cluster.kill([byHand]);
    await cluster.wipeDisk(byHand);
    fs.mkdirSync(byHand.data);
    cluster.start([byHand]);
    assert.ok(await until(now() + 40_000, () => cluster.isReady()));
    await cluster.down();
    assert.deepEqual(cluster.nodes.filter(isAlive), []);

    await fermata('up', '--dir', cluster.dir);
    cluster.reload();
    answerOf(await desk.reply(call, { ref: 'kept', approved: true }));
    const { state, result, resumes } = await purchase.end();
    assert.deepEqual([state, result.quotes, resumes > 0], ['committed', ['kept'], true]);
    assert.deepEqual(['s1', 'credit', 'approver'].map((slot) => purchase.sends(slot).length), [1, 1, 1]);
  },
};
