// Transactions and reads.
import assert from 'node:assert/strict';
import { canonical, range, sleep } from '../rig/basics.mjs';
import { answerOf, assertProblem } from './desk.mjs';

const op = (channel, tuple, count = 1, key = 'k') => ({ channel, key, tuple, count });
const want = (channel, match, count = 1, key = 'k') => ({ channel, key, match, count });

export const SPACE = {
  async 'a transaction has the full status, and can be asked for like a workflow'(desk) {
    const status = await desk.transact({ put: [op(desk.fresh(), {})] });
    const fields = ['id', 'state', 'position', 'result', 'reason', 'worker', 'events', 'rewinds', 'resumes', 'mostReplayed'];
    assert.deepEqual(fields.filter((field) => !(field in status)), []);
    assert.equal((await desk.status(status.id)).position, status.position);
    assert.equal(answerOf(await desk.ask('DELETE', `/v1/workflows/${status.id}`)).state, 'committed');
  },

  async 'a repeat with an equal JSON value is the same transaction, and another is 409'(desk) {
    const [id, channel] = [desk.fresh(), desk.fresh()];
    const first = await desk.transact({ put: [op(channel, { a: 10, b: 'é' })] }, id);
    const respelt = ` { "put": [{"count": 1, "tuple": {"b": "\\u00e9", "a": 1.0e1}, "key": "k", "channel": "${channel}"}] }`;
    assert.equal((await desk.transact(respelt, id)).position, first.position);
    assertProblem(await desk.ask('PUT', `/v1/transactions/${id}`, { put: [op(channel, { a: 11, b: 'é' })] }), 409);
    assert.equal((await desk.rows(channel)).length, 1);
    assert.equal(await desk.count(channel), 1);
  },

  async 'workflows and transactions share their ids'(desk) {
    const purchase = await desk.purchase();
    assertProblem(await desk.ask('PUT', `/v1/transactions/${purchase.id}`, { put: [op('x', {})] }), 409);
    const { id } = await desk.transact({ put: [op(desk.fresh(), {})] });
    assertProblem(await desk.ask('PUT', `/v1/workflows/${id}`, { type: 'purchase', input: purchase.input }), 409);
  },

  async 'no-match changes nothing, has a position, and stays when tuples come'(desk) {
    const [id, channel] = [desk.fresh(), desk.fresh()];
    const before = await desk.transact({ put: [op(channel, {}, 3)] });
    const body = { take: [want(channel, {}, 2), want(channel, {}, 2)], put: [op(channel, {}, 1, 'other')] };
    const refused = await desk.transact(body, id);
    assert.deepEqual([refused.state, refused.reason], ['aborted', 'no-match']);
    assert.ok(refused.position > before.position);
    await desk.transact({ put: [op(channel, {}, 3)] });
    assert.deepEqual(await desk.transact(body, id), refused);
    assert.deepEqual(await desk.rows(channel), [{ key: 'k', tuple: {}, count: 6 }]);
  },

  async 'a take gathers copies of several tuples, and leaves no row of 0'(desk) {
    const channel = desk.fresh();
    await desk.transact({ put: [op(channel, { a: 1, b: 1 }, 2), op(channel, { a: 1, b: 2 }), op(channel, { a: 2 })] });
    assert.equal((await desk.transact({ take: [want(channel, { a: 1 }, 3)] })).state, 'committed');
    assert.deepEqual(await desk.rows(channel), [{ key: 'k', tuple: { a: 2 }, count: 1 }]);
  },

  async 'no-match is given only if the takes cannot be met, in whichever order they stand'(desk) {
    for (const [wanted, broadFirst] of [[1, true], [2, true], [1, false], [2, false]]) {
      const channel = desk.fresh();
      await desk.transact({ put: [op(channel, { a: 1 }), op(channel, { a: 2 })] });
      const take = [want(channel, {}), want(channel, { a: wanted })];
      const status = await desk.transact({ take: broadFirst ? take : take.reverse() });
      assert.equal(status.state, 'committed', `of {a:1} and {a:2}, ${JSON.stringify(take)} gave ${status.reason}`);
    }
  },

  async 'of racing takes of the last copies, exactly so many win'(desk) {
    const channel = desk.fresh();
    await desk.transact({ put: [op(channel, {}, 7)] });
    const statuses = await Promise.all(range(30).map(() => desk.transact({ take: [want(channel, {})] })));
    assert.equal(statuses.filter(({ state }) => state === 'committed').length, 7);
  },

  async 'a match compares JSON values'(desk) {
    const channel = desk.fresh();
    const values = [1, '1', true, 'true', null, [1, 2], [2, 1], { x: 1 }, { x: 1, y: 2 }, '', 0.1, -1, '\u0000', '😀'];
    await desk.transact({ put: [op(channel, {}), ...values.map((v) => op(channel, { v }))] });
    for (const v of values) {
      assert.deepEqual((await desk.rows(channel, 'k', { v })).map(({ tuple }) => tuple), [{ v }]);
    }
  },

  async 'a field whose name has a dot is a field like any other'(desk) {
    const channel = desk.fresh();
    await desk.transact({ put: [op(channel, { 'a.b': 1 }), op(channel, { a: { b: 1 } })] });
    assert.deepEqual((await desk.rows(channel, 'k', { 'a.b': 1 })).map(({ tuple }) => tuple), [{ 'a.b': 1 }]);
  },

  async 'equal tuples are counted, and numbers beyond a double are told apart'(desk) {
    const channel = desk.fresh();
    const tuples = ['{"a":1,"b":2}', '{"b":2.0,"a":1}', '{"n":9007199254740993}', '{"n":9007199254740992}'];
    await desk.transact(`{"put":[${tuples.map((tuple) => `{"channel":"${channel}","key":"k","tuple":${tuple},"count":1}`)}]}`);
    assert.deepEqual((await desk.rows(channel)).map(({ count }) => count).sort(), [1, 1, 2]);
  },

  async 'counts reach 2^53, and go no further'(desk) {
    const channel = desk.fresh();
    assert.equal((await desk.transact({ put: [op(channel, {}, 2 ** 53)] })).state, 'committed');
    const beyond = await desk.ask('PUT', `/v1/transactions/${desk.fresh()}`, { put: [op(channel, {}, 2)] });
    assert.ok(beyond.status < 500 && beyond.answer.state !== 'committed', `2 more: ${JSON.stringify(beyond.answer)}`);
    assert.equal((await desk.transact({ take: [want(channel, {}, 2 ** 53 - 1)] })).state, 'committed');
    assert.equal(await desk.count(channel), 1);
  },

  async 'keys and channels that begin alike stay apart'(desk) {
    const channel = desk.fresh();
    const keys = ['a', 'ab', 'a/b', 'a b', 'A', 'é', '😀', 'a%2Fb'];
    await desk.transact({ put: [...keys.map((key) => op(channel, {}, 1, key)), op(`${channel}a`, {}, 1, 'b')] });
    for (const key of keys) assert.deepEqual(await desk.rows(channel, key), [{ key, tuple: {}, count: 1 }]);
    assert.deepEqual((await desk.rows(channel)).map(({ key }) => key).sort(), keys.sort());
  },

  async 'pages are one snapshot on any node, for at least 30 s'(desk) {
    const channel = desk.fresh();
    await desk.transact({ put: range(45).map((n) => op(channel, { n }, 1, `k${n % 9}`)) });
    const queries = [{ channel }, { channel: desk.fresh() }, { channel, key: 'k1' }];
    const pages = [await desk.read(queries, { limit: 7 })];
    const thirtySeconds = sleep(27_000);
    await desk.transact({ take: range(9).map((n) => want(channel, {}, 4, `k${n}`)), put: [op(channel, { n: 99 })] });
    await thirtySeconds;
    while (pages.at(-1).next !== null) pages.push(await desk.read(queries, { limit: 7, after: pages.at(-1).next }));
    assert.ok(pages.every(({ position, results }) => position === pages[0].position && results.flat().length <= 7));
    const distinct = (index) => new Set(pages.flatMap(({ results }) => results[index]).map(canonical)).size;
    assert.deepEqual([0, 1, 2].map(distinct), [45, 0, 5]);
  },

  async 'an old snapshot is whole or 410, and a cursor serves no other queries'(desk) {
    const channel = desk.fresh();
    await desk.transact({ put: range(3).map((n) => op(channel, { n })) });
    const { next: after } = await desk.read([{ channel }], { limit: 1 });
    assertProblem(await desk.ask('POST', '/v1/reads', { queries: [{ channel: 'stock' }], after }), 400, 410);
    await desk.transact({ take: [want(channel, {}, 3)] });
    await sleep(75_000);
    const late = await desk.ask('POST', '/v1/reads', { queries: [{ channel }], after });
    if (late.status === 200) assert.equal(late.answer.results[0].length, 2);
    else assertProblem(late, 410);
  },

  async 'a body of just under 1 MiB is taken, and a page holds up to 10,000 rows'(desk) {
    const channel = desk.fresh();
    const blob = 'x'.repeat(2 ** 20 - 200);
    assert.equal((await desk.transact({ put: [op(channel, { blob }, 1, 'big')] })).state, 'committed');
    assert.ok((await desk.rows(channel, 'big'))[0].tuple.blob === blob);
    assert.equal((await desk.transact({ put: range(10_500).map((n) => op(channel, { n })) })).state, 'committed');
    const page = await desk.read([{ channel, key: 'k' }], { limit: 10_000 });
    const rest = await desk.read([{ channel, key: 'k' }], { limit: 10_000, after: page.next });
    assert.deepEqual([page.results[0].length, rest.results[0].length, rest.next], [10_000, 500, null]);
  },
};
