// Workflows by state, type and the beginning of their ids.

import { get } from './api.js';
import { address, badge, card, div, field, fill, form, h, link, note, silence, span, table } from './dom.js';

const STATES = ['running', 'committed', 'aborted'];
const ROWS = 50;

/** A page may be empty and still have a next one. After so many, the reader decides. */
const MOST_PAGES_A_CLICK = 20;

export function workflowsPage(filter) {
  const types = h('select', { name: 'type' });
  const results = div('view');
  const rows = [];
  let after = '';

  async function more() {
    const goal = rows.length + ROWS;
    let page;
    for (let pages = 0; pages < MOST_PAGES_A_CLICK && after !== null && rows.length < goal; pages++) {
      page = await get(`/v1/workflows?${new URLSearchParams({ ...filter, after, limit: goal - rows.length })}`);
      rows.push(...page.workflows.map(row));
      after = page.next;
    }
    fill(results,
      page && silence(page.silent),
      rows.length > 0
        ? table(['Id', 'Type', 'State', 'Started', 'Worker', 'Events#', 'Resumes#', 'Rewinds#'], rows)
        : note(after === null ? 'There are none.' : 'None so far.'),
      after !== null && h('button', { className: 'plain', onclick: onMore }, 'Look further'));
  }

  function onMore({ target }) {
    target.disabled = true;
    more().catch((failure) => Object.assign(target, { disabled: false, textContent: failure.message }));
  }

  return {
    element: card('Workflows',
      form((given) => (location.hash = address('workflows', given)),
        field('State', h('select', { name: 'state' }, options(STATES, filter.state))),
        field('Type', types),
        field('Id begins with', h('input', { name: 'prefix', value: filter.prefix ?? '' })),
        h('button', {}, 'Show')),
      results),
    async refresh() {
      fill(types, options([...(await get('/v1/cluster')).types, 'transaction'], filter.type));
      await more();
    },
  };
}

function options(values, chosen) {
  return ['', ...values].map((value) => h('option', { value, selected: value === chosen }, value || 'any'));
}

function row(status) {
  return [
    link('workflow', { id: status.id }, status.id),
    status.type,
    [badge(status.state), span('note', status.reason)],
    new Date(status.started).toLocaleString(),
    status.worker,
    status.events,
    status.resumes,
    status.rewinds,
  ];
}
