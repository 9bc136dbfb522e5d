// One workflow: its report, its branches, what they wait for, what it has staged, and its journal.

import { get } from './api.js';
import { callTable } from './calls.js';
import { badge, button, card, code, count, div, fill, h, millis, note, span, table, time, tuplesLink, view, warning } from './dom.js';
import { mailboxes } from './messages.js';
import { repairs } from './repairs.js';
import { labelLinks } from './workflows.js';

const REFRESH_MILLIS = 2000;
const MOST_INDENTS = 6;

/** A node lists no more of one workflow's. */
const MOST_CALLS = 250;

export function workflowPage({ id = '' }) {
  const remark = h('div', { className: 'view', role: 'status' });
  const repair = repairs(id, refresh, (text) => fill(remark, text ? warning(text) : null));
  const mail = mailboxes(id, refresh);
  const parts = view((workflow) => [
    summary(workflow, repair),
    mail.draw(workflow),
    json('Progress', workflow.progress),
    calls(workflow, refresh, repair),
    messages(workflow),
    details(workflow, repair),
  ]);

  async function refresh() {
    const workflow = await get(`/v1/inspections/${encodeURIComponent(id)}`);
    parts.show(workflow, await mail.load(workflow));
    if (workflow.state !== 'running') fill(remark);
    return workflow.state === 'running' || workflow.afterCommit ? REFRESH_MILLIS : 0;
  }

  return { element: div('view', remark, parts), refresh };
}

const json = (title, value) => value != null && card(title, h('pre', {}, JSON.stringify(value, null, 2)));

function summary(workflow, repair) {
  const { paused, starving, malformed, failedBranches: failed } = workflow;
  const { started, ended } = workflow;
  const facts = {
    Type: workflow.type,
    Started: new Date(started).toLocaleString(),
    Ended: ended ? `${new Date(ended).toLocaleString()}, after ${millis(Date.parse(ended) - Date.parse(started))}` : null,
    Worker: workflow.worker,
    Events: workflow.events,
    Resumes: workflow.resumes,
    Rewinds: workflow.rewinds,
    Program: workflow.program?.slice(0, 12),
    Position: workflow.position,
    Trace: workflow.trace?.split('-')[1],
  };
  return h('section', {},
    div('title',
      h('h1', {}, workflow.id),
      paused ? badge('paused') : badge(workflow.state, workflow.committing ? 'committing' : workflow.state),
      span('note', paused?.reason ?? workflow.reason),
      workflow.state === 'running' && div('controls',
        button('plain', 'Migrate', repair.migrate),
        paused ? button('plain', 'Resume', () => repair.resume(paused)) : button('plain', 'Pause', repair.pause),
        paused?.acceptable && button('danger', 'Accept', () => repair.accept(paused)),
        paused?.reason === 'conflict' && button('danger', 'Waive', () => repair.waive(paused)),
        button('danger', 'Cancel', repair.cancel))),
    labelLinks(workflow.labels, workflow.state),
    h('dl', {}, Object.entries(facts).filter(([, value]) => value != null)
      .map(([name, value]) => h('div', {}, h('dt', {}, name), h('dd', {}, value)))),
    [workflow.detail, paused?.detail, workflow.warning].map((text) => text && h('pre', { className: 'warning' }, text)),
    failed && h('pre', { className: 'warning' },
      `Branch ${failed.branch}${failed.count > 1 ? ` (and ${count(failed.count - 1)} more)` : ''} failed at ${failed.detail}`),
    starving && h('p', { className: 'warning' },
      `It is starving: ${count(starving.rewinds)} rewinds in a row have brought it no further, since `,
      tuplesLink(starving),
      ' keeps changing.'),
    malformed && h('p', { className: 'warning' },
      `It has passed over ${count(malformed.count)} malformed ${malformed.count === 1 ? 'tuple' : 'tuples'}. The last was `,
      code(malformed.tuple), ' on ',
      tuplesLink(malformed),
      `: ${malformed.problem}.`));
}

function calls({ calls: all, paused }, refresh, repair) {
  const retry = ['failed', 'operator'].includes(paused?.reason) && repair.retry;
  return all.length > 0 && card('Calls that are open, prepared or had failed attempts',
    callTable(all, refresh, { retry }),
    all.length >= MOST_CALLS && warning(`Only the first ${MOST_CALLS} are shown.`));
}

function messages({ messages: all = [], messagesOmitted }) {
  const rows = all.map((message) =>
    [time(message.time), message.mailbox, code(message.id), badge(message.state), code(message.body), message.reply && code(message.reply)]);
  return rows.length > 0 && card('Messages',
    messagesOmitted > 0 && warning(`${count(messagesOmitted)} earlier messages are not shown.`),
    table(['Time', 'Mailbox', 'Id', 'State', 'Body', 'Reply'], rows));
}

function details({ portrait, replayStopped, state, events, incidents, log, input, result }, repair) {
  const lines = log.length > 0
    && card('The last lines of its log', h('pre', {}, log.map(({ time, level, text }) => `${time} ${level} ${text}`).join('\n')));
  if (replayStopped) return [note(`It is too heavy to replay here. ${replayStopped}`), lines, json('Input', input)];
  if (!portrait) return [note('Its journal has been purged.'), json('Result', result)];
  const isPart = portrait.from > 0 || portrait.until < events;
  return [
    isPart && h('p', { className: 'warning' },
      `This is events ${portrait.from} to ${portrait.until}, of ${events}. "fermata replay" runs them all.`),
    timeline(portrait, state === 'running', repair),
    div('columns',
      journal(portrait, incidents),
      div('view', effects(portrait, state), state === 'running' && reservations(portrait), lines, json('Result', result), json('Input', input))),
  ];
}

function timeline({ branches, forked, from, until, journal: entries }, isRunning, repair) {
  // The last stretch stands for the time since the last event.
  const percent = (event) => `${(88 * (event - from)) / Math.max(1, until - from)}%`;
  const entriesOf = Map.groupBy(entries, ({ branch }) => branch);
  const rows = inTreeOrder(branches).map(([branch, depth]) => {
    const waits = branch.state === 'waiting';
    const isAnswered = branch.waitingFor?.verb === 'call' && !branch.waitingFor.call;
    const state = waits && !isRunning ? 'stopped' : isAnswered ? 'answered' : branch.state;
    const own = entriesOf.get(branch.number) ?? [];
    const right = state === 'waiting' ? 0 : `calc(100% - ${percent(branch.until)})`;
    const need = branch.waitingFor ?? own.at(-1)?.need;
    return [
      h('span', { style: { paddingLeft: `${Math.min(depth, MOST_INDENTS)}em` } }, branch.parent === null ? 'main' : branch.number),
      div('track',
        h('div', { className: `life ${state}`, style: { left: percent(branch.from), right } }),
        own.map(({ event, need: { verb, subject } }) =>
          h('i', { title: `${event}: ${verb} ${subject}`, style: { left: percent(event + 1) } }))),
      badge(state),
      need && span(waits ? 'need' : 'note', waits || !isRunning ? '' : 'after ', describe(need),
        state === 'answered' && div('note', 'It has its answer, and goes on when the workflow runs.')),
      isRunning && need?.deadline && time(need.deadline),
      need && span(waits ? 'line' : 'note', code(need.at)),
      isRunning && need?.call && div('actions', button('plain', 'Answer', () => repair.answer(need))),
    ];
  });
  return card('Branches',
    table(['Branch', `Events ${from} to ${until}`, 'State', isRunning ? 'Waits for' : 'Last wait', isRunning ? 'Until' : '', 'At', ''], rows),
    notShown(forked - branches.length));
}

const notShown = (number) => number > 0 && warning(`${count(number)} more are not shown.`);

/** Each branch with its depth, straight after its parent. */
function inTreeOrder(branches) {
  const shown = new Set(branches.map(({ number }) => number));
  const children = Map.groupBy(branches, ({ parent }) => (shown.has(parent) ? parent : null));
  const beneath = (parent, depth) =>
    (children.get(parent) ?? []).flatMap((branch) => [[branch, depth], ...beneath(branch.number, depth + 1)]);
  return beneath(null, 0);
}

function describe({ verb, subject, request }) {
  const what = verb === 'sleep' ? millis(parseInt(subject, 10)) : subject;
  return h('span', { title: request ?? '' }, verb === 'match' ? what : `${verb} ${what}`);
}

function journal({ journal: entries, omitted }, incidents) {
  const rows = [...incidents, ...entries].sort((a, b) => a.event - b.event).map((row) => (row.need
    ? [row.event, row.time && time(row.time, true), row.branch || 'main', [describe(row.need), row.outcome && div('note', code(row.outcome))], span('note', code(row.need.at))]
    : h('tr', { className: 'incident' }, h('td', { colSpan: 5 }, incident(row)))));
  return card('Journal',
    omitted.events > 0 && warning(`${count(omitted.events)} earlier events are not shown.`),
    rows.length > 0 ? table(['Event#', 'Time', 'Branch', 'What', 'At'], rows) : note('No wait has ended yet.'));
}

function incident({ resumes, rewinds, undone, worker, migratedTo, retried }) {
  return [
    migratedTo && `Migrated to program ${migratedTo.slice(0, 12)}.`,
    retried && `A call was retried by hand, which undid ${undone} recorded events.`,
    resumes > 0 && `Resumed on ${worker}. `,
    rewinds > 0 && `Rewound ${rewinds === 1 ? 'once' : `${rewinds} times`} for a conflict, which undid ${undone} recorded events.`,
  ];
}

function effects({ staged, claims, omitted }, state) {
  const title = { running: 'Staged effects', committed: 'Committed effects', aborted: 'Discarded effects' }[state];
  const rows = staged.map(({ change, tuple, ...place }) => [
    span(change < 0 ? 'taken' : 'put', change < 0 ? '−' : '+', JSON.stringify(change).replace('-', '')),
    [tuplesLink(place), div('note', code(tuple))],
  ]);
  return card(title,
    rows.length > 0 ? table(['Copies#', 'Channel and tuple'], rows) : note('None.'),
    notShown(omitted.staged),
    state === 'running' && claims.length > 0 && [
      h('h2', {}, 'It can commit only if there still are'),
      h('ul', {}, claims.map((claim) => h('li', {}, code(claim)))),
      notShown(omitted.claims),
    ]);
}

function reservations({ reservations: all = [], journal: entries }) {
  const rows = all.map(({ tuple, count: copies, event, millis: lasts, ...place }) => {
    const granted = entries.find((entry) => entry.event === event)?.time;
    return [
      JSON.stringify(copies),
      [tuplesLink(place), div('note', code(tuple))],
      granted ? time(new Date(Date.parse(granted) + lasts).toISOString()) : `${millis(lasts)} after event ${event}`,
    ];
  });
  return rows.length > 0 && card('Reservations', table(['Copies#', 'Channel and tuple', 'Until about'], rows));
}
