// Schedules, standing consumers and expiries, with a way to pause and resume each.

import { change, get } from './api.js';
import { badge, card, code, div, h, link, note, span, table, view } from './dom.js';

const REFRESH_MILLIS = 2000;
const HEADINGS = ['Name', 'Does', 'State', 'Running#', 'Committed#', 'Failed#', 'Next time', ''];

export function triggersPage() {
  const results = view(({ triggers }) => triggers.length > 0
    ? table(HEADINGS, triggers.map((trigger) => row(trigger, refresh)))
    : note('There are none. Define one with fermata schedule, fermata consume or fermata expire.'));

  async function refresh() {
    results.show(await get('/v1/triggers'));
    return REFRESH_MILLIS;
  }

  return { element: card('Schedules, consumers and expiries', results), refresh };
}

function row(trigger, refresh) {
  const { name, paused } = trigger;
  const toggle = () => change(paused ? 'DELETE' : 'PUT', `/v1/admin/trigger-pauses/${encodeURIComponent(name)}`)
    .then(refresh).catch((failure) => alert(failure.message));
  return [
    name,
    [summary(trigger),
      trigger.workflows.map((id) => div('note', link('workflow', { id }, id))),
      trigger.lastError && div('note', 'Last failure: ', code(trigger.lastError))],
    paused ? badge('paused') : badge('running', 'active'),
    trigger.running,
    trigger.committed,
    trigger.failed,
    trigger.next && span('whole', new Date(trigger.next).toLocaleString()),
    div('actions', h('button', { className: 'plain', onclick: toggle }, paused ? 'Resume' : 'Pause')),
  ];
}

function summary({ spec, skipped, retrying, refused, setAside, removed }) {
  if (spec.kind === 'schedule') {
    return ['Starts ', code(spec.type), ' at ', code(spec.cron), ` in ${spec.zone ?? 'UTC'}; ${skipped} skipped`];
  }
  if (spec.kind === 'consumer') {
    return ['Starts ', code(spec.type), ' for each tuple on ', code(spec.channel), `; ${retrying} to retry, ${removed} dead`, setAside > 0 && `, ${setAside} set aside`, refused > 0 && `, ${refused} met a reservation`];
  }
  return ['Expires tuples on ', code(spec.channel), ' by ', code(spec.field), `; ${removed} so far`];
}
