// Workflows, outside calls and replies, as Tidewell's purchase shows them.
import assert from 'node:assert/strict';
import { now, range, sleep } from '../rig/basics.mjs';
import { answerOf, assertProblem } from './desk.mjs';

const ALL = ['s1', 'credit', 'approver'];
const APPROVAL = { ref: 'first', approved: true };
const suppliers = (keyed, ...names) => names.map((name) => ({ name, keyed }));
const quote = (ref, amount) => ({ ref, amount, terms: 'net' });

async function assertAborts(purchase, reason) {
  const status = await purchase.end();
  assert.deepEqual([status.state, status.reason], ['aborted', reason], JSON.stringify(status));
  return status;
}

async function resultOf(purchase) {
  const status = await purchase.end();
  assert.equal(status.state, 'committed', JSON.stringify(status));
  return status.result;
}

export const TIDEWELL = {
  async 'a purchase shows nothing until it commits, and then all'(desk) {
    const { id, input, item, ...purchase } = await desk.purchase();
    await purchase.answer('s1', 'credit');
    const call = await purchase.call('approver');
    assert.deepEqual([call.method, call.path, call.workflow], ['POST', '/approver/approve', id]);
    assert.deepEqual(call.request, { order: id, buyer: input.buyer, listValue: 250 });
    assert.deepEqual([await desk.count('stock', item), await desk.count('reservations', item)], [5, 0]);
    await purchase.answer('approver');
    const order = { order: id, lines: input.lines, amount: 300, supplier: 's1', quotes: ['s1'], credit: 'credit', approval: 'approver', digest: null };
    assert.deepEqual(await resultOf(purchase), order);
    assert.deepEqual([await desk.count('stock', item), await desk.count('escrow', input.buyer)], [3, 700]);
    assert.deepEqual(await desk.rows('orders', input.buyer), [{ key: input.buyer, tuple: order, count: 1 }]);
    assert.deepEqual((await desk.rows('reservations', item))[0].tuple, { order: id, quantity: 2 });
    assert.ok(desk.cluster.nodes.map((node) => node.id).includes((await purchase.end()).worker));
  },

  async 'an equal start is the same workflow, and another is 409'(desk) {
    const { id, input, ...purchase } = await desk.purchase();
    const put = (body) => desk.ask('PUT', `/v1/workflows/${id}`, body);
    await purchase.answer(...ALL);
    const { position } = await purchase.end();
    const reordered = Object.fromEntries(Object.entries(input).reverse());
    assert.equal(answerOf(await put({ input: reordered, type: 'purchase' }), 202).position, position);
    assertProblem(await put({ type: 'purchase', input: { ...input, rounds: 0 } }), 409);
    assert.equal(purchase.sends('s1').length, 1);
  },

  async 'ids may hold any printable character'(desk) {
    for (const id of ['a/b', 'a b+c', '100%', 'a?b#c', 'заказ-😀', 'x'.repeat(256)]) {
      const purchase = await desk.purchase({}, id);
      await purchase.answer(...ALL);
      assert.equal((await resultOf(purchase)).order, id);
      const { workflow } = await purchase.call('s1');
      assert.ok(workflow === id || decodeURIComponent(workflow) === id, `Fermata-Workflow of ${id} is ${workflow}`);
    }
  },

  async 'a wait is held until it is over, which is after 60 s at most'(desk) {
    const { id } = await desk.purchase();
    let began = now();
    assert.equal((await desk.status(id, '2s')).state, 'running');
    assert.ok(now() - began >= 1990, `held for ${now() - began} ms`);
    began = now();
    const long = await desk.ask('GET', `/v1/workflows/${id}?wait=300s`);
    if (long.status === 200) assert.ok(now() - began < 85_000);
    else assertProblem(long, 400);
    assert.equal((await desk.status(id, '60s')).state, 'running');
  },

  async 'an unknown workflow is 404, and cancelling it leaves no trace'(desk) {
    const id = desk.fresh();
    assertProblem(await desk.ask('GET', `/v1/workflows/${id}?wait=1s`), 404);
    assertProblem(await desk.ask('DELETE', `/v1/workflows/${id}`), 404);
    const purchase = await desk.purchase({}, id);
    await purchase.answer(...ALL);
    await resultOf(purchase);
  },

  async 'a cancel ends the waits, and later replies are 410'(desk) {
    const purchase = await desk.purchase();
    const call = await purchase.accept('approver');
    const waiting = purchase.end();
    assert.equal(answerOf(await desk.ask('DELETE', `/v1/workflows/${purchase.id}`)).reason, 'cancelled');
    assert.equal((await waiting).reason, 'cancelled');
    assertProblem(await desk.reply(call, APPROVAL), 410);
  },

  async 'a reply may overtake the 202, and the first answer stands'(desk) {
    const purchase = await desk.purchase();
    const call = await purchase.call('approver');
    answerOf(await desk.reply(call, APPROVAL));
    call.respond(202, '');
    answerOf(await desk.reply(call, { ref: 'second', approved: false }));
    answerOf(await desk.reply(call, {}, '?status=500'));
    await purchase.answer('s1', 'credit');
    assert.equal((await resultOf(purchase)).approval, 'first');
  },

  async 'a reply that is refused changes nothing'(desk) {
    const purchase = await desk.purchase();
    const call = await purchase.accept('approver');
    const refusal = { ref: 'forged', approved: false };
    const middle = call.token.length - 5;
    const forged = call.token.slice(0, middle) + (call.token[middle] === 'a' ? 'b' : 'a') + call.token.slice(middle + 1);
    for (const token of [forged, call.token.slice(0, -4), 'nonsense']) assertProblem(await desk.reply({ token }, refusal), 400, 404, 410);
    for (const query of ['?status=abc', '?status=99', '?status=600']) assertProblem(await desk.reply(call, refusal, query), 400);
    assertProblem(await desk.reply(call, '{"ref":'), 400);
    answerOf(await desk.reply(call, APPROVAL));
    await purchase.answer('s1', 'credit');
    assert.equal((await resultOf(purchase)).approval, 'first');
  },

  async 'a quote that fails, times out or is lost is missing, and is not asked for again'(desk) {
    const keyed = suppliers(true, 's1', 'down', 'moved', 'created', 'garbled', 'empty', 'told', 'late');
    const purchase = await desk.purchase({ suppliers: [...keyed, ...suppliers(false, 'lost')], quoteTimeoutMs: 15_000 });
    await purchase.answer('s1', 'credit');
    (await purchase.call('down')).respond(503, quote('down', 1), { 'retry-after': '0' });
    (await purchase.call('moved')).respond(307, quote('moved', 1), { location: '/supplier/quote' });
    (await purchase.call('created')).respond(201, quote('created', 400));
    (await purchase.call('garbled')).respond(200, '<html>');
    (await purchase.call('empty')).respond(200, '');
    (await purchase.call('lost')).hangUp();
    answerOf(await desk.reply(await purchase.accept('told'), quote('told', 1), '?status=500'));
    const late = await purchase.accept('late');
    await sleep(25_000);
    for (const call of [late, await purchase.call('lost')]) assertProblem(await desk.reply(call, quote('late', 1)), 410);
    await purchase.answer('approver');
    assert.deepEqual((await resultOf(purchase)).quotes, ['s1', 'created']);
    for (const { name } of purchase.input.suppliers) assert.equal(purchase.sends(name).length, 1, name);
  },

  async 'a keyed call is retried unchanged on 408, 429 and 5xx, up to its attempts, and no sooner than Retry-After'(desk) {
    const purchase = await desk.purchase({ attempts: 4, suppliers: [...suppliers(true, 's1', 'down', 'gone', 'told'), ...suppliers(false, 'once')] });
    (await purchase.call('once')).respond(503, {});
    (await purchase.call('gone')).respond(404, {});
    answerOf(await desk.reply(await purchase.accept('told'), {}, '?status=503'));
    for (const nth of range(4)) (await purchase.call('down', nth)).respond(500, {});
    (await purchase.call('s1', 0)).respond(408, {});
    (await purchase.call('s1', 1)).hangUp();
    (await purchase.call('s1', 2)).respond(503, {});
    const throttled = await purchase.call('s1', 3);
    const throttledAt = now();
    throttled.respond(429, {}, { 'retry-after': '3' });
    (await purchase.call('s1', 4)).respond(200, quote('fifth', 1));
    assert.ok(now() - throttledAt >= 3000, 'it came before Retry-After was over');
    await purchase.answer('credit', 'approver');
    assert.deepEqual((await resultOf(purchase)).quotes, ['fifth']);
    assert.deepEqual(['s1', 'down', 'gone', 'told', 'once'].map((name) => purchase.sends(name).length), [5, 4, 1, 1, 1]);
    for (const field of ['key', 'token', 'bytes']) assert.equal(new Set(purchase.sends('s1').map((send) => send[field])).size, 1, field);
  },

  async 'a keyed call comes again after each broken connection, unchanged'(desk) {
    const purchase = await desk.purchase();
    for (const nth of [0, 1, 2]) (await purchase.call('s1', nth)).hangUp();
    (await purchase.call('s1', 3)).respond(200, quote('fourth', 1));
    await purchase.answer('credit', 'approver');
    assert.deepEqual((await resultOf(purchase)).quotes, ['fourth']);
    assert.equal(new Set(purchase.sends('s1').map(({ key, token, bytes }) => key + token + bytes)).size, 1);
  },

  async 'no keyed call comes again once a reply is recorded'(desk) {
    const purchase = await desk.purchase();
    const open = await purchase.call('credit');
    answerOf(await desk.reply(open, { ref: 'replied', ok: true }));
    open.hangUp();
    // After many losses in a row, the reply comes while the next send is waiting for its turn.
    for (const nth of range(7)) (await purchase.call('s1', nth)).hangUp();
    answerOf(await desk.reply(await purchase.call('s1'), quote('replied', 1)));
    await sleep(15_000);
    const lateSends = purchase.sends('s1').length - 7;
    assert.deepEqual([purchase.sends('credit').length, lateSends], [1, 0]);
  },

  async 'a slow answer on an open connection is waited for'(desk) {
    const purchase = await desk.purchase({ suppliers: suppliers(false, 's1') });
    await sleep(70_000);
    await purchase.answer(...ALL);
    await resultOf(purchase);
    assert.deepEqual(ALL.map((slot) => purchase.sends(slot).length), [1, 1, 1]);
  },

  async 'firstQuotes goes on with so many, cancels the rest, and the first lowest wins'(desk) {
    const purchase = await desk.purchase({ suppliers: suppliers(true, 's1', 's2', 's3', 's4'), firstQuotes: 3 });
    const last = await purchase.accept('s1');
    for (const [name, amount] of [['s4', 9], ['s3', 7], ['s2', 7]]) {
      answerOf(await desk.reply(await purchase.accept(name), quote(name, amount)));
      await sleep(1000);
    }
    await sleep(10_000);
    assertProblem(await desk.reply(last, quote('s1', 1)), 410);
    await purchase.answer('credit', 'approver');
    const { quotes, supplier } = await resultOf(purchase);
    assert.deepEqual([quotes, supplier], [['s4', 's3', 's2'], 's3']);
  },

  async 'firstQuotes is never below minQuotes'(desk) {
    const purchase = await desk.purchase({ suppliers: suppliers(true, 's1', 's2', 's3'), minQuotes: 2, firstQuotes: 1 });
    await purchase.answer(...ALL);
    assert.equal((await desk.status(purchase.id, '5s')).state, 'running');
    await purchase.answer('s2');
    assert.deepEqual((await resultOf(purchase)).quotes, ['s1', 's2']);
  },

  async 'a take reserves nothing: it is sold-out at the end, or at once'(desk) {
    const purchase = await desk.purchase();
    await purchase.answer('s1', 'credit');
    const rival = await desk.transact({ take: [{ channel: 'stock', key: purchase.item, match: {}, count: 4 }] });
    await purchase.answer('approver');
    assert.ok((await assertAborts(purchase, 'sold-out')).position > rival.position);
    const second = await desk.start(purchase.input);
    await assertAborts(second, 'sold-out');
    assert.deepEqual(ALL.flatMap(second.sends), []);
  },

  async 'two lines of one item take both, and are sold-out together'(desk) {
    const input = await desk.input();
    const twice = { ...input, lines: [input.lines[0], input.lines[0]] };
    const purchase = await desk.start(twice);
    await purchase.answer(...ALL);
    await resultOf(purchase);
    assert.deepEqual([await desk.count('stock', purchase.item), await desk.count('reservations', purchase.item)], [1, 2]);
    await desk.transact({ put: [{ channel: 'stock', key: purchase.item, tuple: {}, count: 2 }] });
    await assertAborts(await desk.start(twice), 'sold-out');
  },

  async 'escrow pays to the last cent and no further, and a quote may be 0'(desk) {
    for (const amount of [0, 1000, 1001, 2 ** 40]) {
      const purchase = await desk.purchase();
      (await purchase.call('s1')).respond(200, quote('q', amount));
      await purchase.answer('credit', 'approver');
      if (amount > 1000) assert.ok((await assertAborts(purchase, 'no-funds')).position);
      else assert.equal((await resultOf(purchase)).amount, amount);
      assert.equal(await desk.count('escrow', purchase.input.buyer), amount > 1000 ? 1000 : 1000 - amount);
    }
  },

  async 'whatever a service says, the reason is one of the six'(desk) {
    const cases = [
      ['approver', 200, { ref: 'r', approved: false }, ['rejected']],
      ['approver', 500, {}, ['rejected', 'approval-expired']],
      ['approver', 200, {}, ['rejected', 'approval-expired']],
      ['credit', 200, { ref: 'r', ok: false }, ['no-credit']],
      ['credit', 500, { ref: 'r', ok: true }, ['no-credit']],
      ['credit', 200, 'null', ['no-credit']],
      ['s1', 500, {}, ['too-few-quotes']],
      ['s1', 200, 'null', ['too-few-quotes']],
      ['s1', 200, quote('q', -5), ['too-few-quotes']],
      ['s1', 200, quote('q', 1.5), ['too-few-quotes']],
      ['s1', 200, quote('q', 2 ** 60), ['too-few-quotes', 'no-funds']],
    ];
    for (const [slot, code, body, reasons] of cases) {
      const purchase = await desk.purchase();
      await purchase.answer(...ALL.filter((other) => other !== slot));
      (await purchase.call(slot)).respond(code, body);
      const status = await purchase.end();
      assert.ok(reasons.includes(status.reason), `${slot} said ${code} ${JSON.stringify(body)}: ${JSON.stringify(status)}`);
    }
  },

  async 'a late approver is approval-expired, and a late credit check no-credit'(desk) {
    for (const [slot, reason] of [['approver', 'approval-expired'], ['credit', 'no-credit']]) {
      const began = now();
      const purchase = await desk.purchase({ approvalTimeoutMs: 10_000 });
      await purchase.answer(...ALL.filter((other) => other !== slot));
      await assertAborts(purchase, reason);
      assert.ok(now() - began >= 10_000);
    }
  },

  async 'a report does not share the timeout of the approver'(desk) {
    const purchase = await desk.purchase({ rounds: 2, reportEvery: 2, approvalTimeoutMs: 15_000 });
    await purchase.answer(...ALL);
    const report = await purchase.accept('report-2');
    await sleep(25_000);
    answerOf(await desk.reply(report, {}));
    await resultOf(purchase);
  },

  async 'a negotiation reports at each multiple, and a failed report is no reason to abort'(desk) {
    const purchase = await desk.purchase({ rounds: 7, reportEvery: 3 });
    await purchase.answer(...ALL);
    (await purchase.call('report-3')).respond(200, {});
    (await purchase.call('report-6')).respond(500, {});
    assert.equal(typeof (await resultOf(purchase)).digest, 'string');
    const silent = await desk.purchase({ rounds: 5000 });
    await silent.answer(...ALL);
    assert.equal(typeof (await resultOf(silent)).digest, 'string');
  },
};
