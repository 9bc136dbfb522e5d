// Committed tuples, page after page from one snapshot.

import { Refusal, ask, parse } from './api.js';
import { address, card, code, div, field, fill, form, h, link, note, table } from './dom.js';

const ROWS = 100;

export function tuplesPage({ channel = '', key = '', match = '' }) {
  const results = div('view', channel ? null : note('Name a channel, or follow a link from the hottest channels or from a workflow.'));
  const rows = [];

  async function read(after) {
    const query = { channel, key: key || null, match: fieldsOf(match) };
    const page = await ask('POST', '/v1/reads', { queries: [query], limit: ROWS, after });
    rows.push(...page.results[0].map((row) =>
      [link('tuples', { channel, key: row.key }, row.key), JSON.stringify(row.count), code(JSON.stringify(row.tuple))]));
    const more = ({ target }) => {
      target.disabled = true;
      read(page.next).catch((failure) => (target.textContent = failure.message));
    };
    fill(results,
      rows.length > 0 ? table(['Key', 'Count#', 'Tuple'], rows) : note('No tuple matches.'),
      page.next && h('button', { className: 'plain', onclick: more }, 'More'),
      note(`As of position ${page.position}.`));
  }

  const submit = (given) => {
    const wanted = address('tuples', given);
    if (location.hash === wanted) dispatchEvent(new HashChangeEvent('hashchange'));
    location.hash = wanted;
  };

  return {
    element: card('Tuples',
      form(submit,
        field('Channel', h('input', { name: 'channel', value: channel, required: true, placeholder: 'stock' })),
        field('Key', h('input', { name: 'key', value: key, placeholder: 'every key' })),
        field('Fields that must be equal', h('input', { name: 'match', value: match, size: 36, placeholder: '{"order": "po-17"}' })),
        h('button', {}, 'Read')),
      results),
    refresh: async () => channel && read(null),
  };
}

function fieldsOf(match) {
  try {
    return match ? parse(match) : null;
  } catch (failure) {
    throw new Refusal(400, `The fields are not JSON: ${failure.message}`);
  }
}
