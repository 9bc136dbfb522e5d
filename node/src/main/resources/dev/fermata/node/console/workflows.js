// Workflows, newest first or in the order of a label, by state, labels, type, reason, age and the beginning of their ids.

import { get } from './api.js';
import { asOf, badge, button, card, code, count, div, field, fill, filterForm, h, link, note, silence, span, table, view } from './dom.js';

const STATES = ['running', 'paused', 'committed', 'aborted'];
const AGE_MINUTES = { '5 minutes': 5, '1 hour': 60, '1 day': 24 * 60, '1 week': 7 * 24 * 60 };
const ROWS = 50;
const MOST_ROWS_A_PAGE = 200;
const RETRY_MILLIS = 2000;
const NOTHING = { rows: [], silent: [], after: '' };

/** A page may be empty and still have a next one. After so many, the reader decides. */
const MOST_PAGES_A_CLICK = 20;

export function workflowsPage(filter) {
  const types = h('select', { name: 'type' });
  const results = view(({ rows, silent, after, total, readAt }) => [
    silence(silent),
    asOf(readAt, total !== undefined && `${count(total)} in all. `),
    rows.length > 0
      ? table(['Id', 'Type', 'State', 'Labels and progress', 'Started', 'Program', 'Worker', 'Events#', 'Resumes#', 'Rewinds#'], rows.map(row))
      : note(after === null && silent.length === 0 ? 'There are none.' : 'None so far.'),
    rows.length === 0 && labelsOf(filter).some((label) => label !== label.trim()) && note('A blank at the end of a label is part of it.'),
    after !== null && button('plain', 'Look further', onMore),
  ]);
  const query = toQuery(filter);
  let shown = NOTHING;

  /** Reads on from an earlier result until there are so many rows. */
  async function read(from, goal) {
    const [rows, silent] = [[...from.rows], new Set(from.silent)];
    let { after, total, readAt = new Date().toISOString() } = from;
    for (let pages = 0; pages < MOST_PAGES_A_CLICK && after !== null && rows.length < goal; pages++) {
      const limit = Math.min(goal - rows.length, MOST_ROWS_A_PAGE);
      const page = await get(`/v1/workflows?${query}&${new URLSearchParams({ after, limit, partial: true })}`);
      rows.push(...page.workflows);
      page.silent.forEach((shard) => silent.add(shard));
      after = page.next;
      total = page.count;
      if (page.silent.length > 0) break; // Each further page would wait for them again.
    }
    shown = { rows, silent: [...silent], after, total, readAt };
    results.show(shown);
  }

  function onMore({ target }) {
    target.disabled = true;
    read(shown, shown.rows.length + ROWS)
      .catch((failure) => (target.textContent = `${failure.message} Try again`))
      .finally(() => (target.disabled = false));
  }

  return {
    element: card('Workflows',
      filterForm('workflows',
        field('State', h('select', { name: 'state' }, options(STATES, filter.state))),
        labelsOf(filter).concat('').map((value, index) =>
          field('Label', h('input', { name: `label${index || ''}`, defaultValue: value, placeholder: 'approver=dana' }))),
        field('Type', types),
        field('Reason', h('input', { name: 'reason', defaultValue: filter.reason ?? '' })),
        field('Started within', h('select', { name: 'within' }, options(Object.keys(AGE_MINUTES), filter.within))),
        field('Id begins with', h('input', { name: 'prefix', defaultValue: filter.prefix ?? '' })),
        field('Sort by label', h('input', { name: 'sort', defaultValue: filter.sort ?? '', placeholder: 'due, or -due', size: 12 })),
        h('button', {}, 'Show')),
      results),
    async refresh() {
      const known = [...(await get('/v1/namespace')).types, 'transaction', filter.type];
      fill(types, options(new Set(known.filter(Boolean)), filter.type));
      await read(NOTHING, Math.max(ROWS, shown.rows.length)); // A reader who comes back finds as many rows.
      return shown.silent.length > 0 ? RETRY_MILLIS : 0;
    },
  };
}

const labelsOf = (filter) => Object.keys(filter).filter((name) => name.startsWith('label')).map((name) => filter[name]);

function toQuery(filter) {
  const { state, within, type = '', reason = '', program = '', prefix = '', sort = '' } = filter;
  const minutes = AGE_MINUTES[within];
  const query = new URLSearchParams({
    type,
    reason,
    program,
    prefix: prefix.trim(),
    ...(state === 'paused' ? { paused: true } : state && { state }),
    ...(sort && { order: sort.replace(/^-?/, '$&label.') }),
    ...(minutes && { since: new Date(Date.now() - minutes * 60_000).toISOString() }),
  });
  labelsOf(filter).forEach((label) => query.append('label', label));
  return query;
}

/** Each leads to the workflows in this state that have it. */
export function labelLinks(labels, state) {
  const all = Object.entries(labels ?? {}).flatMap(([name, values]) => values.map((value) => `${name}=${value}`));
  return all.length > 0 && div('labels', all.map((label) => link('workflows', { state, label }, label)));
}

function options(values, chosen) {
  return ['', ...values].map((value) => h('option', { value, defaultSelected: value === chosen }, value || 'any'));
}

function row(status) {
  return [
    link('workflow', { id: status.id }, status.id),
    status.type,
    [badge(status.paused ? 'paused' : status.state), span('note', status.paused?.reason ?? status.reason)],
    [labelLinks(status.labels, status.state), status.progress && div('note clipped', code(JSON.stringify(status.progress)))],
    new Date(status.started).toLocaleString(),
    status.program && code(status.program.slice(0, 12)),
    status.worker,
    status.events,
    status.resumes,
    status.rewinds,
  ];
}
