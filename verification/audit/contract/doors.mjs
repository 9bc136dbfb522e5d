// A secured cluster of three nodes. Each name begins with its id in journal/promises.md.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import fs from 'node:fs';
import https from 'node:https';
import net from 'node:net';
import { text } from 'node:stream/consumers';
import tls from 'node:tls';
import { now, range, sleep, until } from '../rig/basics.mjs';
import { fermata, isAlive } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';

const ROLES = ['read', 'submit', 'admin'];
const NOTE = { put: [{ channel: 'notes', key: 'k', tuple: {} }] };
const ROUTES = [
  ['read', 'GET', '/v1/cluster'],
  ['read', 'GET', '/metrics'],
  ['read', 'POST', '/v1/reads', { queries: [{ channel: 'notes' }] }],
  ['read', 'GET', '/v1/changes?channel=notes'],
  ['read', 'GET', '/v1/triggers'],
  ['submit', 'PUT', '/v1/transactions/t', NOTE],
  ['submit', 'PUT', '/v1/workflows/w', { type: 'none', input: {} }],
  ['submit', 'DELETE', '/v1/workflows/w'],
  ['admin', 'POST', '/v1/admin/programs'],
  ['admin', 'PUT', '/v1/admin/triggers/t', {}],
  ['admin', 'GET', '/v1/admin/journals/w'],
  ['admin', 'DELETE', '/v1/admin/read-only'],
  ['admin', 'DELETE', '/v1/admin/drains/n1'],
];

const placeOf = (address) => ({ host: address.split(':')[0], port: Number(address.split(':')[1]) });

class Doors {
  refusals = 0;

  constructor(cluster) {
    Object.assign(this, { cluster, node: cluster.nodes[0], folder: `${cluster.dir}/security` });
    this.ca = fs.readFileSync(`${this.folder}/authority.pem`);
  }

  token = async (role, holder = role) => (await fermata('token', '--dir', this.folder, '--role', role, '--holder', holder)).stdout.trim();

  /** The status, or 0. Each request has a new connection. */
  async status(token, method, path, body, { headers, ...options } = {}) {
    const authorization = token && { authorization: `Bearer ${token}` };
    const status = await new Promise((resolve) => {
      const head = { method, ca: this.ca, agent: false, headers: { ...authorization, ...headers }, signal: AbortSignal.timeout(10_000), ...options };
      const request = https.request(this.node.http + path, head, (response) => text(response).finally(() => resolve(response.statusCode)));
      request.on('error', () => resolve(0)).end(JSON.stringify(body));
    });
    if (status === 401 || status === 403) this.refusals++;
    return status;
  }
}

const CHECKS = {
  async 'S1: no node is open beyond loopback by accident'({ cluster }) {
    assert.ok([1, 2].includes(await cluster.exitCodeOf([cluster.command, 'node', '--id', 'x', '--data', `${cluster.dir}/x`, '--bind', '0.0.0.0'])));
  },
  async 'S2: only TLS 1.3, and no peer without a certificate'(doors) {
    assert.equal(await doors.status(null, 'GET', '/health/live'), 200);
    assert.equal(await doors.status(null, 'GET', '/health/live', undefined, { maxVersion: 'TLSv1.2' }), 0);
    assert.equal((await exchange(doors.node.http.replace('https', 'http'), 'GET', '/health/live')).status, 0);
    const peer = tls.connect({ ...placeOf(doors.node.peer), ca: doors.ca }).on('error', () => {});
    assert.ok(await until(now() + 3000, () => peer.resume().destroyed));
  },
  async 'S3, G5: each route needs its role'(doors) {
    const { tokens } = doors;
    const altered = tokens.admin.replace(/.(?=.{8}$)/, (letter) => (letter === 'A' ? 'B' : 'A'));
    for (const [needed, ...request] of ROUTES) {
      for (const token of [null, altered]) assert.equal(await doors.status(token, ...request), 401, request.join());
      for (const role of ROLES) {
        const status = await doors.status(tokens[role], ...request);
        assert.ok(ROLES.indexOf(role) < ROLES.indexOf(needed) ? status === 403 : ![0, 401, 403].includes(status), `${role} got ${status} for ${request}`);
      }
    }
  },
  async 'S3, S8: a token is revoked with no restart'(doors) {
    const token = await doors.token('read', 'leaver');
    assert.equal(await doors.status(token, 'GET', '/v1/cluster'), 200);
    await fermata('revoke', '--dir', doors.folder, '--holder', 'leaver');
    await sleep(4000);
    assert.equal(await doors.status(token, 'GET', '/v1/cluster'), 401);
  },
  async 'S8: a bad certificate is not used'(doors) {
    const file = `${doors.folder}/${placeOf(doors.node.peer).host}/node.pem`;
    const good = fs.readFileSync(file);
    for (const bad of ['rubbish', fs.readFileSync(file.replace('127.0.1.1', '127.0.1.2'))]) {
      fs.writeFileSync(file, bad);
      await sleep(3500);
      assert.equal(await doors.status(null, 'GET', '/health/live'), 200);
    }
    fs.writeFileSync(file, good);
  },
  async 'S9: refusals are in the audit log, with no token'(doors) {
    await sleep(1000);
    const [refusals, actions] = ['refusals', 'actions'].map((name) => fs.readFileSync(`${doors.node.data}/audit/${name}.jsonl`, 'utf8'));
    assert.equal(refusals.trim().split('\n').length, doors.refusals);
    assert.ok(actions.includes('/v1/admin/triggers/t'));
    assert.ok(Object.values(doors.tokens).every((token) => !(refusals + actions).includes(token)));
  },
  async "S4, S6: a made-up reply token and another site's page are refused"(doors) {
    assert.equal(await doors.status(null, 'POST', '/v1/replies/made-up', {}), 404);
    assert.equal(await doors.status(doors.tokens.admin, 'PUT', '/v1/transactions/o', NOTE, { headers: { origin: 'https://other.example' } }), 403);
  },
  async 'S7: silent connections and random bytes bring no node down'(doors) {
    const places = doors.cluster.nodes.flatMap(({ peer, http }) => [peer, new URL(http).host]).map(placeOf);
    const sockets = places.flatMap((place) => range(150).map(() => net.connect(place).on('error', () => {})));
    sockets.filter((_, index) => index % 3 === 0).forEach((socket) => socket.write(randomBytes(2000)));
    await sleep(3000);
    assert.equal(await doors.status(doors.tokens.submit, 'PUT', '/v1/transactions/after', NOTE), 200);
    sockets.forEach((socket) => socket.destroy());
    assert.ok(doors.cluster.nodes.every(isAlive));
  },
  async 'S10: data and keys are for their owner alone'({ node, folder }) {
    for (const file of [node.data, `${folder}/authority.key`, `${folder}/tokens.key`]) assert.equal(fs.statSync(file).mode & 0o077, 0, file);
  },
};

export async function checkDoors(cluster) {
  await fermata('up', '--dir', cluster.dir, '--tls', '--hosts', '127.0.1.1,127.0.1.2,127.0.1.3', '--node-flag=--no-jit-warmup');
  cluster.reload();
  const [doors, complaints] = [new Doors(cluster), []];
  doors.tokens = Object.fromEntries(await Promise.all(ROLES.map(async (role) => [role, await doors.token(role)])));
  for (const [name, check] of Object.entries(CHECKS)) await check(doors).catch(({ message }) => complaints.push(['doors', `${name}: ${message.replace(/\s+/g, ' ')}`]));
  return { complaints, coverage: { doors: { checks: Object.keys(CHECKS).length } }, notes: [] };
}
