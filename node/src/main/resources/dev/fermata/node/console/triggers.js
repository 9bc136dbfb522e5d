// Schedules, standing consumers and expiries, with a way to pause and resume each.

import { ask, change, get } from './api.js';
import { badge, card, code, div, h, link, note, span, table, tuplesLink, view } from './dom.js';

const REFRESH_MILLIS = 2000;
const MOST_COUNTED = 100;
const MOST_LINKS = 5;

/** Only so many consumers' backlogs are read, since each refresh reads them again. */
const MOST_BACKLOGS = 20;
const HEADINGS = ['Name', 'Does', 'State', 'Backlog#', 'Running#', 'Committed#', 'Failed#', 'Next time', ''];

export function triggersPage() {
  const results = view((triggers) => triggers.length > 0
    ? table(HEADINGS, triggers.map((trigger) => row(trigger, refresh)))
    : note('There are none. Define one with fermata schedule, fermata consume or fermata expire.'));

  async function refresh() {
    const [{ triggers }, { workflows }] = await Promise.all([get('/v1/triggers'), get('/v1/workflows?paused=true&limit=250&partial=true')]);
    const consumers = triggers.filter(({ spec }) => spec.kind === 'consumer').slice(0, MOST_BACKLOGS);
    results.show(await Promise.all(triggers.map(async (trigger) => ({
      ...trigger,
      held: workflows.map(({ id }) => id).filter((id) => id.startsWith(`${trigger.name}#`) || id.startsWith(`${trigger.name}@`)),
      backlog: consumers.includes(trigger) ? await backlogOf(trigger.spec) : null,
    }))));
    return REFRESH_MILLIS;
  }

  return { element: card('Schedules, consumers and expiries', results), refresh };
}

/** The tuples that a consumer has yet to finish, or null if they cannot be read now. */
async function backlogOf({ channel, namespace, key, match }) {
  const page = await ask('POST', '/v1/reads', { queries: [{ channel, namespace, key, match }], limit: MOST_COUNTED }).catch(() => null);
  return page && { copies: page.results[0].reduce((sum, found) => sum + Number(JSON.stringify(found.count)), 0), isMore: page.next !== null };
}

function state({ paused, held, setAside, workflows, running }) {
  if (paused) return badge('paused');
  if (held.length === 0 && !setAside) return badge('running', 'active');
  const goesOn = running > workflows.filter((id) => held.includes(id)).length;
  return goesOn ? badge('waiting', 'partly stuck') : badge('down', 'stuck');
}

function row(trigger, refresh) {
  const { name, paused, held, backlog, spec } = trigger;
  const toggle = () => change(paused ? 'DELETE' : 'PUT', `/v1/admin/trigger-pauses/${encodeURIComponent(name)}`)
    .then(refresh).catch((failure) => alert(failure.message));
  return [
    name,
    [summary(trigger),
      trigger.workflows.filter((id) => !held.includes(id)).map((id) => div('note', link('workflow', { id }, id))),
      held.slice(0, MOST_LINKS).map((id) => div('note', link('workflow', { id }, id), ' needs a person')),
      held.length > MOST_LINKS && div('note', link('workflows', { state: 'paused', prefix: held[0].slice(0, name.length + 1) }, 'All that do')),
      trigger.lastError && div('note', 'Last failure: ', code(trigger.lastError))],
    state(trigger),
    backlog && tuplesLink({ ...spec, key: spec.key ?? '' }, `${backlog.copies}${backlog.isMore ? '+' : ''}`),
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
