// Bad input is refused with a problem document, and changes nothing.
import assert from 'node:assert/strict';
import { assertProblem } from './desk.mjs';

const NOT_OBJECTS = ['', '{', '[]', 'null', '7', '{} {}', Buffer.from([0x7b, 0x22, 0xff, 0x22, 0x3a, 0x31, 0x7d]), '['.repeat(200_000)];
const BAD_COUNTS = [0, -1, 1.5, '1', 2 ** 53 + 2, 1e30];

/** Tries them all, so that one mismatch does not hide the next. */
async function each(cases, check) {
  const failures = [];
  for (const item of cases) await check(item).catch(({ message }) => failures.push(message.split('\n')[0]));
  assert.ok(failures.length === 0, failures.join(' | '));
}

const refuseAll = (desk, kind, bodies) =>
  each(bodies, async (body) => {
    const id = desk.fresh();
    assertProblem(await desk.ask('PUT', `/v1/${kind}/${id}`, body), 400, 404, 413, 422);
    assertProblem(await desk.ask('GET', `/v1/workflows/${id}`), 404);
  });

export const BAD_INPUT = {
  async 'bad transactions'(desk) {
    const good = { channel: desk.fresh(), key: 'k', tuple: {}, count: 1 };
    const changes = [{ channel: undefined }, { channel: 7 }, { key: undefined }, { key: 7 }, { tuple: undefined }, { tuple: [] }, { tuple: 'x' }, { tuple: null }];
    await refuseAll(desk, 'transactions', [
      ...NOT_OBJECTS,
      ...[...changes, ...BAD_COUNTS.map((count) => ({ count }))].map((change) => ({ put: [good, { ...good, ...change }] })),
      ...[{ match: [] }, { match: 'x' }, { tuple: { a: 1 } }].map((change) => ({ put: [good], take: [{ channel: 'c', key: 'k', ...change }] })),
      { put: good },
      { put: [null] },
      { puts: [good] },
      { put: [{ ...good, tuple: { blob: 'x'.repeat(2 ** 20) } }] },
    ]);
    assert.deepEqual(await desk.rows(good.channel), []);
  },

  async 'bad starts'(desk) {
    const input = await desk.input();
    const line = (change) => ({ lines: [{ ...input.lines[0], ...change }] });
    const changes = [
      { buyer: undefined }, { buyer: 7 }, { lines: undefined }, { lines: [null] }, { suppliers: 's1' }, { minQuotes: 'one' },
      { quoteTimeoutMs: -1 }, { rounds: -1 }, { surprise: 1 },
      line({ quantity: 0 }), line({ quantity: -1 }), line({ quantity: 1.5 }), line({ price: -1 }), line({ item: null }),
    ];
    await refuseAll(desk, 'workflows', [
      ...NOT_OBJECTS,
      {}, { type: 'purchase' }, { input }, { type: 'unheard-of', input }, { type: 7, input }, { type: 'purchase', input: [] },
      ...changes.map((change) => ({ type: 'purchase', input: { ...input, ...change } })),
    ]);
  },

  async 'odd purchases are refused, or end as the contract says'(desk) {
    const reasons = [null, 'sold-out', 'no-funds', 'too-few-quotes', 'no-credit', 'rejected', 'approval-expired'];
    const oddities = [
      () => ({ suppliers: [] }), () => ({ suppliers: [], minQuotes: 0 }), () => ({ minQuotes: 2 }), () => ({ firstQuotes: 2 }),
      () => ({ lines: [] }), () => ({ buyer: '' }), () => ({ buyer: 'x'.repeat(100_000) }), () => ({ reportEvery: 3 }),
      () => ({ quoteTimeoutMs: 0 }), () => ({ approvalTimeoutMs: 0 }), () => ({ approvalTimeoutMs: 2 ** 62 }),
      (line) => ({ lines: [{ ...line, price: 2 ** 62 + 2 ** 20 }] }), (line) => ({ lines: [{ ...line, item: '' }] }),
    ];
    await each(oddities, async (oddity) => {
      const plain = await desk.input();
      const input = { ...plain, ...oddity(plain.lines[0]) };
      const id = desk.fresh();
      const response = await desk.ask('PUT', `/v1/workflows/${id}`, { type: 'purchase', input });
      if (response.status !== 202) return assertProblem(response, 400, 422);
      const purchase = await desk.start(input, id);
      for (const slot of ['s1', 'credit', 'approver']) purchase.answer(slot).catch(() => {});
      const { state, reason, detail } = await purchase.end();
      assert.ok(state !== 'running' && reasons.includes(reason), `${oddity} is ${state}: ${reason}, ${detail}`);
    });
  },

  async 'odd tuples are refused, or come back as they were'(desk) {
    const deep = (levels) => `${'{"a":'.repeat(levels)}1${'}'.repeat(levels)}`;
    await each(['{"n":1e999999999}', '{"n":1e-400}', '{"s":"\\ud800"}', '{"":0}', deep(60), deep(995), deep(5000)], async (tuple) => {
      const channel = desk.fresh();
      const body = `{"put":[{"channel":"${channel}","key":"k","tuple":${tuple},"count":1}]}`;
      const response = await desk.ask('PUT', `/v1/transactions/${desk.fresh()}`, body);
      if (response.status !== 200) return assertProblem(response, 400, 422);
      const back = JSON.stringify((await desk.rows(channel))[0]?.tuple);
      assert.ok(back === JSON.stringify(JSON.parse(tuple)), `${tuple.slice(0, 40)} came back as ${back?.slice(0, 40)}`);
    });
  },

  'bad reads'(desk) {
    const queries = [{ channel: 'stock' }];
    const bodies = [
      ...NOT_OBJECTS,
      {}, { queries: {} }, { queries: [null] }, { queries: [{}] }, { queries: [{ channel: 'stock', key: 7 }] },
      { queries: [{ channel: 'stock', match: [] }] },
      ...[0, -1, 10_001, 1.5, 'ten', 2 ** 32 + 1].map((limit) => ({ queries, limit })),
      ...['nonsense', 'AAAA', 7].map((after) => ({ queries, after })),
    ];
    return each(bodies, async (body) => assertProblem(await desk.ask('POST', '/v1/reads', body), 400, 410, 422));
  },

  async 'bad paths, methods and parameters'(desk) {
    const { id } = await desk.transact({ put: [{ channel: desk.fresh(), key: 'k', tuple: {} }] });
    const requests = [
      ['GET', '/v1/nothing', 404], ['GET', '/v1/reads', 405], ['POST', `/v1/workflows/${id}`, 405], ['GET', '/v1/placement', 400],
      ['GET', '/v1/placement?key=a&workflow=b', 400], ['GET', '/v1/placement?key=%zz', 400], ['GET', '/v1/workflows/%zz', 400],
      ['GET', '/v1/workflows/a%00b', 400, 404], ['GET', `/v1/workflows/${'x'.repeat(257)}`, 400, 404],
      ['GET', `/v1/workflows/${'x'.repeat(10_000)}`, 400, 404, 414], ['PUT', '/v1/transactions/', 400, 404, 405],
      ...['soon', '-1s', ''].map((wait) => ['GET', `/v1/workflows/${id}?wait=${wait}`, 400]),
    ];
    await each(requests, async ([method, path, ...statuses]) => assertProblem(await desk.ask(method, path), ...statuses));
  },
};
