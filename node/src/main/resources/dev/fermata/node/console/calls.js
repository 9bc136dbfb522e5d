// Outside calls with their attempts: those of one workflow, and all that are not delivered.

import { change, get } from './api.js';
import { agreed, badge, button, card, code, div, field, filterForm, h, link, note, silence, span, table, time, view } from './dom.js';

const REFRESH_MILLIS = 2000;
const STATES = ['pending', 'failed'];

export function callsPage(filter) {
  const results = view((page) => [
    silence(page.silent),
    page.calls.length > 0 ? callTable(page.calls, refresh, { withWorkflow: true }) : page.silent.length === 0 && note('There are none.'),
    page.next && link('calls', { ...filter, after: page.next }, 'Next page'),
  ]);

  async function refresh() {
    const list = (more) => get(`/v1/calls?${new URLSearchParams({ ...filter, ...more, partial: true })}`);
    const [page, failed] = await Promise.all([list({}), filter.state || filter.after ? { calls: [], silent: [] } : list({ state: 'failed' })]);
    const failedFirst = new Map([...failed.calls, ...page.calls].map((call) => [`${call.key} ${call.workflow}`, call]));
    results.show({ ...page, calls: [...failedFirst.values()], silent: [...new Set([...failed.silent, ...page.silent])] });
    return REFRESH_MILLIS;
  }

  const states = ['', ...STATES].map((value) => h('option', { value, defaultSelected: value === filter.state }, value || 'any'));
  return {
    element: card('After-commit calls, confirms, releases and notices that are not delivered',
      filterForm('calls',
        field('State', h('select', { name: 'state' }, states)),
        field('Service', h('input', { name: 'service', defaultValue: filter.service ?? '' })),
        h('button', {}, 'Show')),
      results),
    refresh,
  };
}

export function callTable(calls, refresh, { withWorkflow, retry }) {
  const rows = calls.map((call) => [
    ...(withWorkflow ? [link('workflow', { id: call.workflow }, call.workflow)] : []),
    [`${call.service}/${call.operation}`, div('note', code(call.key))],
    span('note whole', call.kind),
    badge(call.state),
    call.failedAttempts,
    call.lastError && code(call.lastError),
    call.nextTry && span('whole', time(call.nextTry)),
    call.state === 'used-up' ? retry && div('actions', button('plain', 'Retry', () => retry(call))) : actions(call, refresh),
  ]);
  const headings = ['Call and key', 'Kind', 'State', 'Failed attempts#', 'Last error', 'Next try', ''];
  return table(withWorkflow ? ['Workflow', ...headings] : headings, rows);
}

function actions({ workflow, key, kind, state, service }, refresh) {
  const send = (method) => change(method, `/v1/admin/calls/${encodeURIComponent(workflow)}?${new URLSearchParams({ key })}`)
    .then(refresh).catch((failure) => alert(failure.message));
  const discard = () => agreed(`Discard this call? ${service} will never get it.`) && send('DELETE');
  const isOwed = ['after-commit', 'on-end', 'cancellation', 'confirm', 'release'].includes(kind) && ['waiting', 'sending', 'failed'].includes(state);
  return isOwed && div('actions',
    state === 'failed' && h('button', { className: 'plain', onclick: () => send('POST') }, 'Resend'),
    h('button', { className: 'danger', onclick: discard }, 'Discard'));
}
