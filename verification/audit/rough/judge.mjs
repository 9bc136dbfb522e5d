// Holds a record of load.mjs against the promises. The ids in the titles are those of journal/promises.md.
import { canonical, equal, groupBy, range, sum } from '../rig/basics.mjs';

// Calls may be lost until a moment after a fault or an election has been noticed.
const SLACK_MILLIS = 2000;
// The service's thread notes an arrival, and another the response.
const CLOCK_GRAIN_MILLIS = 5;

export const TITLES = {
  'rough-calls': 'A rewind, a fault or an upgrade repeats no call (B4, C1, C4, C5)',
  'rough-results': 'A result rests on the recorded answers, and on tuples that are still there (R7, R9, W6)',
  'rough-choices': 'A service hears of one winner, one time and one random number (W1, C14)',
  'rough-conflicts': 'A run that leaves out a deed is paused as a conflict, and no other is (C14)',
  'rough-timers': 'No timer is early (W4)',
  'rough-notices': 'A service is told when nobody waits any more, and only then (C10)',
  'rough-effects': 'Each workflow, child, job and scheduled time has its effects once and whole (B1, B2, C7, G1, G2)',
  'rough-order': 'Outcomes stay, and reads, counts and absences hold at their positions (B3, R1, R10, R11, F1)',
  'rough-large': 'Large values come back as they went (V1, W5)',
  'rough-failures': 'A program that throws harms nobody, and no node stops by itself (R15, W3)',
  'rough-ends': 'All ends, and commands say the truth (R6, N8, N9, O2, O5, O6)',
};

class History {
  constructor(record) {
    const kinds = groupBy(record, ({ kind }) => kind);
    const ops = groupBy(kinds.get('request') ?? [], ({ op }) => op);
    this.all = (kind) => kinds.get(kind) ?? [];
    this.asked = (...names) => names.flatMap((op) => ops.get(op) ?? []);
    this.cases = (...types) => this.all('case').filter(({ type }) => types.includes(type));
    const calls = groupBy(this.all('call'), ({ id }) => id);
    this.calls = (id, what) => (calls.get(id) ?? []).filter(({ request }) => !what || request.what?.startsWith(what));
    this.statuses = groupBy(this.asked('start', 'status', 'transact', 'ballast').filter(({ status }) => status === 200 || status === 202 || status === 404), ({ id }) => id);
    this.end = (id) => this.statuses.get(id)?.find(({ answer }) => ['committed', 'aborted'].includes(answer.state))?.answer;
    this.conflict = (id) => this.statuses.get(id)?.find(({ answer }) => answer.paused?.reason === 'conflict')?.answer;
    this.snapshots = [...groupBy(this.asked('read'), ({ snapshot }) => snapshot).values()].filter((pages) => pages.at(-1).answer?.next === null);
    this.isComplete = this.all('end')[0].complete;
    this.receipts = groupBy(this.last('receipts'), ({ tuple }) => tuple.name);
  }

  last = (channel) => this.snapshots.filter(([{ last, body }]) => last && body.queries[0].channel === channel).flat().flatMap(({ answer }) => answer.results[0]);

  isDisturbed({ from, ended }) {
    const spans = ['fault', 'election'].flatMap(this.all);
    return spans.some((span) => span.from - SLACK_MILLIS < (ended ?? Infinity) && from < span.until + SLACK_MILLIS);
  }
}

/** Each yields its complaints, and returns how many cases it had. */
const RULES = {
  *'rough-calls'(history) {
    const calls = history.all('call').filter(({ path }) => path !== '/withdrawn');
    // A job that is tried again is a new workflow, so even payments are told apart by their workflow.
    const same = groupBy(calls, ({ id, path, request }) => `${id} ${path} ${canonical(request)}`);
    for (const [name, sends] of same) {
      const allowed = sends[0].request.what === 'twin' ? 2 : 1;
      const keys = new Set(sends.map(({ key }) => key)).size;
      if (sends[0].path === '/once' && sends.length > Math.min(allowed, keys)) yield `${name} was sent ${sends.length} times, under ${keys} keys`;
      else if (keys > allowed && !mayGetNewKey(history, sends[0])) yield `${name} has ${keys} keys`;
    }
    for (const [key, sends] of groupBy(calls, ({ key }) => key)) {
      if (new Set(sends.map(({ id, request }) => id + canonical(request))).size > 1) yield `the key ${key} of ${sends[0].id} serves two calls`;
    }
    return { calls: calls.length, 'once calls': calls.filter(({ path }) => path === '/once').length };
  },

  *'rough-results'(history) {
    const replies = groupBy(history.asked('reply'), ({ id }) => id);
    const cases = history.cases('forks', 'race', 'timer', 'nap', 'wanted', 'patient', 'webhook', 'large', 'parent', 'tally').filter(({ id }) => history.end(id));
    for (const event of cases) {
      const { id, type, names } = event;
      const { state, reason, detail, result } = history.end(id);
      if (state !== 'committed') {
        if (reason === 'cancelled' && history.conflict(id)) continue;
        yield `${id} aborted as ${reason}: ${detail}`;
        continue;
      }
      const told = result.map((line) => /^([^:]+):(.*)=(.+)$/.exec(line)?.slice(1)).filter(Boolean);
      for (const [what, text, ref] of told) {
        const sends = history.calls(id, what).filter(({ request }) => request.text === text);
        const posted = (replies.get(id) ?? []).filter((reply) => reply.what === what);
        const refs = [...sends.filter(({ status }) => status === 200).map((send) => send.ref), ...posted.map(({ body }) => body.ref)];
        const isOnce = ['quote', 'bank', 'twin', 'stamp', 'winner'].includes(what);
        const mayTimeOut = what.startsWith('hook') && !posted.some(({ status }) => status === 200);
        const isTrue = { LOST: isOnce && history.isDisturbed(event), TIMED_OUT: mayTimeOut }[ref] ?? refs.includes(ref);
        if (!isTrue) yield `${id} was told ${ref} for ${what} ${text}, where the service said ${refs}`;
      }
      const used = told.map(([, , ref]) => ref).filter((ref) => /^r\d/.test(ref));
      if (new Set(used).size < used.length) yield `${id} used one answer for two calls: ${result}`;
      const quoted = told.filter(([what]) => what === 'quote').map(([, text]) => text);
      if ((type === 'forks' && quoted.join('') !== names) || result.includes('seat old')) yield `${id} committed on tuples that had changed: ${result}`;
    }
    return { results: cases.length, rewinds: sum(cases.map(({ id }) => history.end(id).rewinds ?? 0)) };
  },

  *'rough-choices'(history) {
    const cases = history.cases('race', 'forks', 'nap');
    for (const { id, mode } of cases) {
      for (const what of ['winner', 'stamp']) {
        const texts = new Set(history.calls(id, what).map(({ request }) => request.text));
        if (texts.size > 1) yield `${id} ${mode} told the service of more than one ${what}: ${[...texts].join(' and ')}`;
      }
    }
    const wins = (racer) => cases.filter(({ id }) => history.calls(id, 'winner')[0]?.request.text === racer).length;
    return { 'wins of the answer': wins('answer'), 'wins of the timer': wins('timer') };
  },

  *'rough-conflicts'(history) {
    const cases = history.all('case').filter(({ id }) => history.end(id));
    const conflicts = cases.filter(({ id }) => history.conflict(id));
    for (const { id } of conflicts) {
      if (history.end(id).state === 'committed') yield `${id} was in conflict, and committed though nobody waived it`;
    }
    if (!hasQuestions(history)) return { results: cases.length };
    for (const event of cases) {
      const { id, mode } = event;
      const [owed, paused] = [owedDeed(history, event), history.conflict(id)?.paused];
      if (paused && !owed) yield `${id} ${mode} was in conflict for no reason: ${paused.detail}`;
      if (paused && owed && !paused.detail.includes(`"${owed.what}"`)) yield `the conflict of ${id} does not name its ${owed.what}: ${paused.detail}`;
      if (!paused && owed?.isCertain) yield `${id} ${mode} is ${history.end(id).state} without its first ${owed.what}`;
    }
    return { conflicts: conflicts.length };
  },

  *'rough-timers'(history) {
    const cases = history.cases('timer', 'nap').filter(({ id }) => history.calls(id, 'after').length > 0);
    for (const { id } of cases) {
      const [[before], [after]] = [history.calls(id, 'before'), history.calls(id, 'after')];
      const [due, took] = [1000 * before.request.what.split(' ')[1], after.arrived - before.arrived];
      if (took < due - CLOCK_GRAIN_MILLIS) yield `${id} waited ${Math.round(took)} ms of ${due}`;
    }
    return { timers: cases.length };
  },

  *'rough-notices'(history) {
    const cases = history.cases('webhook').filter(({ id }) => history.end(id)?.result);
    // A release without Fermata-Call named a call by its key, and sent its notice under that key.
    const upgrade = history.all('fault').find(({ name }) => name === 'stop all for an upgrade');
    const isOld = (send) => send?.arrived < upgrade?.stopped && !send.name;
    let count = 0;
    for (const event of cases) {
      const { id } = event;
      const notices = history.calls(id).filter(({ path }) => path === '/withdrawn');
      const [call] = history.calls(id, 'hook');
      const timedOut = history.end(id).result[0].endsWith('TIMED_OUT');
      count += notices.length;
      if (notices.length > 0 && !timedOut) yield `${id} was answered, and withdrawn`;
      const name = isOld(call) ? call.key : call?.name;
      if (notices.some((notice) => !name || (isOld(notice) ? notice.key : notice.name) !== name || notice.token !== call.token)) yield `the notice of ${id} names another call`;
      if (notices.some((notice) => !isOld(notice) && (!notice.key || notice.key === call?.key))) yield `the notice of ${id} has no key of its own`;
      if (notices.length === 0 && timedOut && history.isComplete && !history.isDisturbed(event)) yield `${id} timed out with no notice`;
    }
    return { notices: count };
  },

  *'rough-effects'(history) {
    if (!history.isComplete) return { stocktakings: 0 };
    const { receipts } = history;
    for (const [name, rows] of receipts) {
      if (!equal(rows.map(({ count }) => count), [1, 1])) yield `${name} has left ${rows.map(({ count }) => count).join(' and ')} receipts, not 1 and 1`;
    }
    const workflows = history.all('case').filter(({ type }) => !['marble', 'lock'].includes(type));
    for (const { id, type } of workflows) {
      const state = history.end(id)?.state ?? (type === 'parent' && history.statuses.has(id) ? 'committed' : undefined);
      if (state && receipts.has(id) !== (state === 'committed')) yield `${id} is ${state}, and has ${receipts.has(id) ? '' : 'no '}receipts`;
    }
    for (const { id } of history.cases('parent')) {
      const children = range(5).filter((child) => receipts.has(`${id}/${child}`)).length;
      const isDone = history.calls(id, 'deed').some(({ status }) => status === 200);
      if (children !== (receipts.has(id) ? 5 : 0) || isDone !== receipts.has(id)) yield `${id} has ${children} children, and its deed is ${isDone ? '' : 'not '}done`;
    }
    for (const { tuple } of [...history.last('jobs'), ...history.last('jobs.dead')]) yield `${tuple.name} was not consumed`;
    const ballast = new Set(history.last('ballast').filter(({ count }) => count === 1).map(({ key }) => key));
    for (const { id, status } of history.asked('ballast')) if (status === 200 && !ballast.has(id)) yield `${id} is not there once`;
    const ticks = [...receipts.keys()].filter((name) => name.startsWith('tick ')).map((name) => Date.parse(name.slice(5))).sort();
    if (history.asked('admin').some(({ path }) => path.endsWith('/ticks'))) {
      for (const [index, tick] of ticks.entries()) {
        const next = ticks[index + 1] ?? history.all('closing')[0].wallClock - 3000;
        if (next - tick > 1000) yield `the schedule left out ${Math.ceil((next - tick) / 1000) - 1} times after ${new Date(tick).toISOString()}`;
      }
    }
    const children = [...receipts.keys()].filter((name) => name.includes('/')).length;
    return { commits: receipts.size, ...(history.cases('parent').length > 0 && { children }), ...(ticks.length > 0 && { 'scheduled times': ticks.length }) };
  },

  *'rough-order'(history) {
    yield* outcomesStay(history);
    if (!history.isComplete) return { stocktakings: 0 };
    const changes = history.asked('feed').flatMap(({ answer }) => answer?.changes ?? []);
    const byName = groupBy(changes, ({ tuple }) => tuple.name);
    if (changes.some(({ position }, index) => position < changes[index - 1]?.position)) yield 'the feed is out of order';
    for (const [name, rows] of history.receipts) {
      const own = byName.get(name) ?? [];
      const position = (!name.includes('-job-') && history.end(name)?.position) || own[0]?.position;
      if (own.length !== sum(rows.map(({ count }) => count)) || own.some((change) => change.position !== position)) yield `the feed has ${name} at ${own.map((change) => change.position)}, not twice at ${position}`;
    }
    const byKey = groupBy(changes, ({ key }) => key);
    const acks = history.asked('status').filter(({ answer }) => answer?.state === 'committed');
    const reads = history.snapshots.filter(([{ last }]) => !last);
    for (const pages of reads) {
      // A slow read may end a page early. Its snapshot began with the first, and is all of them together.
      const [{ body, answer, sent }] = pages;
      if (pages.some((page) => page.answer.position !== answer.position)) yield `the pages of the read at ${answer.position} have other positions`;
      for (const [index, { key }] of body.queries.entries()) {
        const due = new Set((byKey.get(key) ?? []).filter(({ position }) => position < answer.position).map(({ tuple }) => tuple.name));
        if (!equal([...due].sort(), pages.flatMap((page) => page.answer.results[index]).map(({ tuple }) => tuple.name).sort())) yield `the read of ${key} at ${answer.position} differs from the feed`;
      }
      const missed = acks.find((ack) => ack.ended < sent && ack.answer.position >= answer.position);
      if (missed) yield `the read at ${answer.position} began after the ack of ${missed.id} at ${missed.answer.position}`;
    }
    return { reads: reads.length, changes: changes.length, ...(yield* replayJar(history)) };
  },

  *'rough-large'(history) {
    const reads = history.snapshots.flat().filter(({ expected }) => expected);
    for (const { body, answer, expected } of reads) {
      const found = answer.results[0].map(({ tuple, count }) => [tuple.text, count]);
      if (!equal(found, [[expected, 1]])) yield `${body.queries[0].key} has left ${found}, not ${expected}`;
    }
    return { 'large values': reads.length };
  },

  *'rough-failures'(history) {
    for (const { node, at } of history.all('crash')) yield `${node} had stopped by itself at ${new Date(at).toISOString()}`;
    const cases = history.cases('fails').filter(({ id }) => history.end(id));
    for (const { id, mode } of cases) {
      const { state, reason } = history.end(id);
      // An earlier release skipped a malformed tuple. Now it pauses the workflow, which the load cancels.
      const ofMalformed = { old: ['survived'], mixed: ['survived', 'cancelled'], w: ['cancelled'] }[id.split('-')[0]];
      const reasons = ['failed', 'halted', ...({ tuple: ofMalformed, memory: ['cancelled'] }[mode] ?? [])];
      if (!reasons.includes(reason)) yield `${id} (${mode}) ended as ${state} ${reason}`;
    }
    return history.cases('fails').length > 0 ? { 'programs that threw': cases.length } : { faults: history.all('fault').length };
  },

  *'rough-ends'(history) {
    if (!history.isComplete) yield 'the last reads were not answered in time';
    for (const { id, mode } of history.all('case').filter(({ ended }) => !ended)) yield `${id} ${mode ?? ''} never ended: ${JSON.stringify(history.statuses.get(id)?.at(-1).answer)}`;
    for (const { name } of history.all('unready')) yield `the nodes were not ready after: ${name}`;
    for (const { text, holds } of history.all('expectation')) if (!holds) yield `it is not so that ${text}`;
    for (const { id, path, status, answer } of history.asked('start', 'transact', 'ballast', 'feed')) {
      if (status >= 400 && status < 500 && status !== 429) yield `${id ?? path} got ${status}: ${answer.detail}`;
    }
    for (const { id, holds, committing } of history.all('end')[0].layout?.shards ?? []) if (holds || committing) yield `shard ${id} is left with ${holds} holds and ${committing} commits`;
    const held = history.all('case').filter(({ wasHeld }) => wasHeld).length;
    return { cases: history.all('case').length, ...(held > 0 && { 'workflows that were parked throughout': held }) };
  },
};

const hasQuestions = (history) => history.all('program').every((program) => program.hasQuestions);

/** An older release gave a new key to a call that had lost a race, and that a rewind wanted again. */
const mayGetNewKey = (history, { request }) => !hasQuestions(history) && ['agency', 'racer'].includes(request.what);

/** The deed that the run after the twist leaves out: always, or only if its race goes the other way. */
function owedDeed(history, { id, type, mode, names }) {
  if (type === 'forks' && mode === 'stamped late') return { what: 'stamp', isCertain: true };
  if (type === 'forks' && mode === 'paid' && !names.includes('b')) return { what: 'quote', isCertain: true };
  // An answer that has won is recorded, and wins again. The winner's call may have been lost unsent.
  const hasAnswerWon = history.calls(id, 'winner')[0]?.request.text === 'answer';
  return type === 'race' && mode === 'after the match' && !hasAnswerWon ? { what: 'winner' } : undefined;
}

function* outcomesStay(history) {
  const essence = ({ state, position, result, reason }) => ({ state, position, result, reason });
  for (const [id, answers] of history.statuses) {
    const end = history.end(id);
    const knownAt = Math.min(...answers.filter(({ answer }) => ['committed', 'aborted'].includes(answer.state)).map(({ ended }) => ended));
    const other = answers.find(({ status, sent, answer }) => status === 404 || (sent > knownAt && !equal(essence(answer), essence(end))));
    if (other) yield `${id} was ${JSON.stringify(end && essence(end))}, and then ${JSON.stringify(other.answer)}`;
  }
}

/** Replays the busy jar by position. Each take, `read`, `absent`, `no-match` and count must be true there. */
function* replayJar(history) {
  if (history.cases('tally').length === 0) return {};
  const isInJar = ({ id }) => /marble|lock/.test(id);
  const transactions = [...groupBy(history.asked('transact').filter(isInJar), ({ id }) => id).values()].map(([first]) => first);
  if (transactions.some(({ id }) => !history.end(id))) return { 'replays of the jar': 0 };
  const steps = [...transactions, ...history.cases('tally')].map((step) => ({ ...step, end: history.end(step.id) })).filter(({ end }) => end);
  const [jar, colours] = [new Set(), {}];
  const change = ({ name, colour }, count) => {
    jar[count > 0 ? 'add' : 'delete'](name);
    colours[colour] = (colours[colour] ?? 0) + count;
  };
  for (const { id, mode, body, end } of steps.sort((a, b) => (a.end.position < b.end.position ? -1 : 1))) {
    if (!body) {
      if (end.result && end.result[0] !== `count ${colours[mode]}`) yield `${id} says ${end.result} at ${end.position}, where there were ${colours[mode]}`;
      continue;
    }
    const { take = [], read = [], absent = [], put = [] } = body;
    const isThere = ({ exactly }) => jar.has(exactly?.name ?? 'lock');
    const fits = [...take, ...read].every(isThere) && !absent.some(isThere);
    if ((end.reason ?? 'committed') !== (fits ? 'committed' : 'no-match')) yield `${id} is ${end.state} ${end.reason ?? ''} at ${end.position}, against the replay`;
    if (end.state !== 'committed') continue;
    take.forEach(({ exactly }) => change(exactly, -1));
    put.forEach(({ tuple }) => change(tuple, 1));
  }
  if (!equal([...jar].sort(), history.last('marbles').map(({ tuple }) => tuple.name).sort())) yield 'the last read of the jar differs from the replay';
  return { counts: steps.filter(({ body }) => !body).length, 'transactions with absent': steps.filter(({ body }) => body?.absent).length };
}

function apply(name, record) {
  const [complaints, rule] = [[], RULES[name](new History(record))];
  for (let step = rule.next(); ; step = rule.next()) {
    if (step.done) return { complaints, cases: step.value };
    complaints.push(step.value);
  }
}

/** For each rule, a way to doctor a copy of the record so that the rule must complain. */
const FORGERIES = {
  'rough-calls': (record) => record.push(record.findLast(({ path, request }) => path === '/once' && request.what === 'pay')),
  'rough-results': (record) => record.filter(({ request }) => request?.what === 'bank').forEach((call) => (call.ref = 'r0')),
  'rough-choices': (record) => record.push(...record.filter(({ request }) => request?.what === 'stamp').map((call) => ({ ...call, request: { what: 'stamp', text: '' } }))),
  'rough-conflicts': (record) => {
    const cases = new Set(record.filter(({ kind }) => kind === 'case').map(({ id }) => id));
    const { answer } = record.find(({ op, id, answer }) => op === 'status' && cases.has(id) && answer?.state === 'committed');
    answer.paused = { reason: 'conflict', detail: '' };
  },
  'rough-timers': (record) => record.filter(({ request }) => request?.what === 'after').forEach((call) => (call.arrived = 0)),
  'rough-notices': (record) => record.filter(({ request }) => request?.what === 'hook answered').forEach((call) => record.push({ ...call, path: '/withdrawn' })),
  'rough-effects': (record) => record.findLast(({ last, body, status }) => last && status === 200 && body.queries[0].channel === 'receipts').answer.results[0][0].count++,
  'rough-order': (record) => record.find(({ op, status }) => op === 'feed' && status === 200).answer.changes.pop(),
  'rough-large': (record) => (record.findLast(({ op, expected }) => op === 'read' && expected).expected = 'another digest'),
  'rough-failures': (record) => record.push({ kind: 'crash', node: 'n1', at: 0 }),
  'rough-ends': (record) => (record.find(({ kind, ended }) => kind === 'case' && ended).ended = null),
};

export function roughVerdictOn(lines) {
  const parse = () => lines.map((line) => JSON.parse(line));
  const record = parse();
  const [{ rules = Object.keys(RULES) }] = record.filter(({ kind }) => kind === 'end');
  const verdict = { complaints: [], coverage: { judge: { 'forgeries caught': 0 } } };
  for (const name of rules) {
    const { complaints, cases } = apply(name, record);
    verdict.complaints.push(...complaints.map((text) => [name, text]));
    verdict.coverage[name] = cases;
    if (complaints.length > 0 || Object.values(cases).includes(0)) continue;
    const forged = parse();
    FORGERIES[name](forged);
    if (apply(name, forged).complaints.length > 0) verdict.coverage.judge['forgeries caught']++;
    else verdict.complaints.push(['judge', `not caught: a forgery against ${name}`]);
  }
  const all = (kind) => record.filter((event) => event.kind === kind);
  verdict.complaints.push(...all('skipped').map(({ name }) => ['rough-ends', `NO TIME FOR: ${name}`]));
  const faults = all('fault').map(({ name, from, until }) => `${name} (${Math.round((until - from) / 1000)} s)`);
  return { ...verdict, notes: [`faults: ${faults.join(', ')}`, ...all('note').map(({ text }) => text)] };
}
