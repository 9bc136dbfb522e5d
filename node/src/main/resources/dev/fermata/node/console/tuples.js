// Committed tuples, page after page from one snapshot.

import { Refusal, ask, parse } from './api.js';
import { asOf, button, card, code, div, field, fill, filterForm, h, link, note, table } from './dom.js';

const ROWS = 100;
const MOST_ROWS_A_PAGE = 10_000;

export function tuplesPage({ channel = '', key = '', match = '', order = '' }) {
  const results = div('view', channel ? null : note('Name a channel, or follow a link from the hottest channels or from a workflow.'));
  let rows = [];
  let readAt;

  /** Reads on until there are so many rows. Without a cursor it begins a new snapshot. */
  async function read(after, goal, remark = '') {
    const query = { channel, key: key || null, match: fieldsOf(match), order: order.trim() || null };
    const found = after ? [...rows] : [];
    let page = { next: after };
    do {
      const limit = Math.min(goal - found.length, MOST_ROWS_A_PAGE);
      page = await ask('POST', '/v1/reads', { queries: [query], limit, after: page.next });
      found.push(...page.results[0]);
    } while (page.next && found.length < goal);
    rows = found;
    readAt = after ? readAt : new Date().toISOString();
    fill(results,
      rows.length > 0 ? table(['Key', 'Count#', 'Tuple'], rows.flatMap(cells)) : note('No tuple matches.'),
      page.next && button('plain', 'More', ({ target }) => more(target, page.next)),
      asOf(readAt, `${remark}As of position ${page.position}. `));
  }

  function more(target, after) {
    const goal = rows.length + ROWS;
    target.disabled = true;
    read(after, goal)
      .catch((failure) => (failure.status === 410
        ? read(null, goal, 'The snapshot had expired, so all rows were read again. ')
        : Promise.reject(failure)))
      .catch((failure) => Object.assign(target, { disabled: false, textContent: `${failure.message} Try again` }));
  }

  const cells = (row) => (row.spellings ?? [{ stored: row.tuple, copies: row.count }]).map(({ stored, copies }) =>
    [link('tuples', { channel, key: row.key }, row.key), JSON.stringify(copies), code(JSON.stringify(stored))]);

  return {
    element: card('Tuples',
      filterForm('tuples',
        field('Channel', h('input', { name: 'channel', defaultValue: channel, required: true, placeholder: 'stock' })),
        field('Key', h('input', { name: 'key', defaultValue: key, placeholder: 'every key' })),
        field('Fields that must be equal', h('input', { name: 'match', defaultValue: match, size: 36, placeholder: '{"order": "po-17"}' })),
        field('Order by', h('input', { name: 'order', defaultValue: order, placeholder: '-placed' })),
        h('button', {}, 'Read')),
      results),
    refresh: async () => channel && read(null, Math.max(ROWS, rows.length)),
  };
}

function fieldsOf(match) {
  try {
    return match ? parse(match) : null;
  } catch (failure) {
    throw new Refusal(400, `The fields are not JSON: ${failure.message}`);
  }
}
