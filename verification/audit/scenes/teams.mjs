// Two namespaces that use the same names and ids for everything, under faults. Blue may take red's stock, and nothing else is shared.
import assert from 'node:assert/strict';
import { groupBy, range, sleep } from '../rig/basics.mjs';
import { exchange, isUnknown } from '../rig/http.mjs';
import { compile } from '../rig/programs.mjs';
import { Ledger, putOf, within } from './stage.mjs';

const takeOf = (channel, key, namespace, count = 1) => ({ channel, key, namespace, match: {}, count });
const outcomeOf = ({ state, reason, paused }) => paused?.reason ?? reason ?? state;

class Team {
  constructor(stage, name, version) {
    Object.assign(this, { stage, name, version, headers: { 'fermata-namespace': name }, own: { text: name } });
  }

  /** The first response that is neither unknown nor 429. */
  async insist(method, path, body) {
    const { stage, headers } = this;
    for (;; await sleep(200)) {
      const response = await stage.send(stage.dice.pick(stage.cluster.nodes), method, path, body, { headers });
      if (!isUnknown(response) && response.status !== 429) return response;
    }
  }

  async ask(method, path, body) {
    const { status, answer } = await this.insist(method, path, body);
    assert.ok(status < 300, `${this.name}: ${method} ${path} gave ${status} ${JSON.stringify(answer)}`);
    return answer;
  }

  async deploy() {
    const { cluster, service } = this.stage;
    const jar = await compile(cluster.command, 'Teams', this.version);
    const headers = { ...this.headers, 'content-type': 'application/java-archive' };
    const { status, answer } = await exchange(cluster.nodes[0].http, 'POST', `/v1/admin/programs?service=desk=${service}/${this.name}`, jar, { headers, timeout: 90_000 });
    assert.equal(status, 200, JSON.stringify(answer));
  }

  transact = (id, body) => this.ask('PUT', `/v1/transactions/${id}`, body);
  stock = (id, count) => this.transact(`${id}-stock`, { put: [putOf('stock', id, this.own, count), putOf('prices', id, { text: 'old' })] });
  reprice = (id) => this.transact(`${id}-price`, { take: [takeOf('prices', id)], put: [putOf('prices', id, { text: 'new' })] });
  start = (id, type, owner = this) => this.ask('PUT', `/v1/workflows/${id}`, { type, input: { key: id, mode: owner.name } });
  tell = (id) => this.insist('PUT', `/v1/workflows/${id}/mailboxes/notes/m?wait=0s`, this.own);
  keysOf = (id) => [...new Set(this.stage.calls.filter((call) => call.workflow === id && call.path === `/desk/${this.name}/pay`).map(({ key }) => key))];
  untilPaid = async (id) => assert.ok(await within(120, () => this.keysOf(id).length > 0), `${this.name} did not pay`);

  async rows(channel, key) {
    const { results } = await this.ask('POST', '/v1/reads', { queries: [{ channel, key }] });
    return results[0].map(({ count, tuple }) => `${count} ${tuple.text}`).join();
  }

  async end(id) {
    for (;;) {
      const status = await this.ask('GET', `/v1/workflows/${id}?wait=2s`);
      if (status.state !== 'running' || status.paused) return status;
    }
  }

  async feed(query) {
    const changes = [];
    for (let after = ''; ; ) {
      const page = await this.ask('GET', `/v1/changes?${query}&wait=1s${after}`);
      if (page.changes.length === 0) return changes;
      changes.push(...page.changes);
      after = `&after=${page.next}`;
    }
  }
}

function cases(stage, red, blue) {
  const both = (work) => Promise.all([red, blue].map(work));
  return {
    async 'X1, X5'(id) {
      await both(async (team) => {
        const { name, version } = team;
        await Promise.all([team.stock(id, 2), team.start(id, 'buys')]);
        await team.tell(id);
        assert.equal((await team.end(id)).result, `${version} ${name} /desk/${name}/pay ${name}`);
        assert.deepEqual([await team.rows('stock', id), await team.rows('receipts', id), team.keysOf(id).length], [`1 ${name}`, `1 ${name}`, 1]);
      });
      assert.notDeepEqual(red.keysOf(id), blue.keysOf(id));
    },
    async X2(id) {
      await both((team) => team.stock(id, 1));
      await red.start(id, 'buys', blue);
      const refused = await Promise.all([
        red.insist('POST', '/v1/reads', { queries: [{ channel: 'stock', key: id, namespace: 'blue' }] }),
        red.insist('GET', '/v1/changes?channel=stock&namespace=blue'),
        red.insist('PUT', `/v1/transactions/${id}-t`, { take: [takeOf('stock', id, 'blue')] }),
        blue.insist('PUT', `/v1/transactions/${id}-t`, { put: [{ ...putOf('stock', id), namespace: 'red' }] }),
        blue.insist('POST', '/v1/reads', { queries: [{ channel: 'prices', key: id, namespace: 'red' }] }),
        blue.insist('GET', `/v1/workflows/${id}`),
        blue.tell(id),
      ]);
      assert.deepEqual(refused.map(({ status }) => status), [403, 403, 403, 403, 403, 404, 404]);
      assert.equal(outcomeOf(await red.end(id)), 'forbidden');
      assert.deepEqual([...(await both((team) => team.rows('stock', id))), ...red.keysOf(id)], ['1 red', '1 blue']);
    },
    async X3(id) {
      await both((team) => team.stock(id, 1));
      const ends = await both((team) => team.transact(id, { take: [takeOf('stock', id, 'red')], put: [putOf('receipts', id, team.own)] }));
      assert.deepEqual(ends.map(outcomeOf).sort(), ['committed', 'no-match']);
      assert.deepEqual(await both((team) => team.rows('receipts', id)), ends[0].state === 'committed' ? ['1 red', ''] : ['', '1 blue']);
      assert.deepEqual(await both((team) => team.rows('stock', id)), ['', '1 blue']);
    },
    async X4(id) {
      for (const [method, wrong] of [['PUT', 403], ['DELETE', 200]]) {
        const { struck } = stage;
        await red.ask(method, `/v1/admin/grants?channel=${id}&to=blue&right=read`);
        const query = { queries: [{ channel: id, key: 'k', namespace: 'red' }] };
        const up = stage.cluster.nodes.filter((node) => ![...struck, ...stage.struck].includes(node));
        const responses = await Promise.all(up.map((node) => stage.send(node, 'POST', '/v1/reads', query, { headers: blue.headers })));
        responses.forEach(({ status }, index) => assert.notEqual(status, wrong, `${up[index].id} gave ${status} after the ${method}`));
      }
    },
    async Q5(id) {
      await both((team) => team.stock(id, 4));
      await blue.start(id, 'reservesTwice', red);
      await blue.untilPaid(id);
      const take = async (name, count) => outcomeOf(await red.transact(`${id}-${name}`, { take: [takeOf('stock', id, 'red', count)] }));
      const before = await take('before', 2);
      await blue.reprice(id);
      await sleep(stage.dice.between(0, 300));
      assert.deepEqual([before, await take('after', 2), await take('free', 1)], ['reserved', 'reserved', 'committed']);
      await blue.tell(id);
      assert.deepEqual([(await blue.end(id)).result, ...(await both((team) => team.rows('stock', id)))], ['new GRANTED GRANTED', '', '4 blue']);
    },
    K5: (id) =>
      both(async (team) => {
        await team.stock(id, 1);
        await team.start(id, 'waitsTwice');
        await team.untilPaid(id);
        await team.reprice(id);
        await sleep(stage.dice.pick([0, 0, 300, 1500]));
        await team.tell(id);
        const status = await team.end(id);
        assert.equal(status.result ?? outcomeOf(status), `new late ${team.name}`);
      }),
  };
}

async function strike(stage) {
  const { nodes } = stage.cluster;
  const order = stage.choices.shuffled(nodes);
  const blows = [['kill', 'revive'], ['freeze', 'thaw'], ['cutOff', 'heal']];
  const plan = [...range(6).map((turn) => [...blows[turn % 3], [order[(turn + Math.floor(turn / 3)) % 3]]]), ['kill', 'revive', nodes]];
  for (const [blow, repair, victims] of plan) {
    await sleep(2500);
    stage.struck = victims;
    await stage[blow](...victims);
    await sleep(4000);
    await stage[repair](...victims);
    await stage.untilReady();
    stage.struck = [];
  }
}

export const TEAMS = {
  async 'X1 to X5, Q5, K5: two namespaces with equal names and one granted channel'(stage) {
    await stage.up(3, 3);
    const usual = stage.onCall.bind(stage);
    stage.onCall = (call, { respond }) => usual(call, { respond: () => respond(200, { text: call.path }) });
    stage.struck = [];
    const [red, blue] = [new Team(stage, 'red', 1), new Team(stage, 'blue', 2)];
    await Promise.all([red.deploy(), blue.deploy()]);
    await red.ask('PUT', '/v1/admin/grants?channel=stock&to=blue&right=take');

    const ledger = new Ledger(stage);
    const done = [];
    let isBusy = true;
    const clients = Object.entries(cases(stage, red, blue)).flatMap(([promise, play], kind) =>
      range(3).map(async (client) => {
        for (let turn = 0; isBusy; await sleep(100)) {
          const id = `c${kind}-${client}-${turn++}`;
          await play(id).then(() => done.push(promise), ({ message }) => stage.expect(false, `${promise}: ${id}: ${message}`));
        }
      }),
    );
    await strike(stage);
    isBusy = false;
    await Promise.all([...clients, ledger.close()]);
    const counts = groupBy(done, (promise) => promise);
    stage.note([...counts].map(([promise, { length }]) => `${promise}: ${length} cases`).join('; '));
    assert.equal(counts.size, clients.length / 3, 'a promise had no case');

    const [owners, guests] = await Promise.all([red.feed('channel=stock'), blue.feed('channel=stock&namespace=red')]);
    const nameless = (changes) => changes.map((change) => ({ ...change, workflow: '' }));
    assert.deepEqual(nameless(guests), nameless(owners), 'X3: the two see different feeds of one channel');
    const isDiscreet = (change, index) => change.tuple.text === 'red' && (change.workflow === '') !== (guests[index].workflow === '');
    assert.ok(owners.length > 0 && owners.every(isDiscreet), "X2: the feed shows the other namespace's tuple or workflow");
    stage.note(`${owners.length} changes in the shared feed`);
  },
};
