// Ways to change a copy of a record.
import { showsEnd } from './history.mjs';

export const swap = (record, event, change) => record.map((other) => (other === event ? { ...event, ...change } : other));

export const amend = (record, request, change) => swap(record, request, { answer: { ...request.answer, ...change } });

/** Changes every final status of a workflow. */
export const retell = (record, { id }, change) =>
  record.map((event) => (event.id === id && showsEnd(event) ? { ...event, answer: { ...event.answer, ...change } } : event));

export const rewrite = (record, page, change) => amend(record, page, { results: page.answer.results.map(change) });

export const repeat = (record, call, change) => [...record, { ...call, ...change }];
