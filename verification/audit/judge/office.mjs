// Workflows that the cluster starts by itself: a consumer's, and those that follow a commit. Also the ends of read-only workflows.
import { groupBy } from '../rig/basics.mjs';
import { cite } from './history.mjs';

/** At every position, each copy of a job is in exactly one place: waiting, done or dead. */
export function* tallies(history) {
  const jobs = history.commits.flatMap(({ transaction, outcome: { position } }) =>
    (transaction?.put ?? []).filter(({ channel }) => channel === 'jobs').map((op) => ({ ...op, position })));
  const jobsAt = groupBy(jobs, ({ key }) => key);
  const shipmentsAt = groupBy(history.commits.filter(({ parcel }) => parcel), ({ parcel }) => parcel.to);

  for (const { first, position, queries: [{ key }], rows } of history.tallies) {
    const [waiting, dead, done, followUps] = [0, 1, 2, 3].map((index) => new Map(rows(index).map(({ tuple, count }) => [tuple.id, count])));
    const due = new Map((jobsAt.get(key) ?? []).filter((job) => job.position < position).map((job) => [job.tuple.id, job]));
    for (const id of new Set([...due.keys(), ...waiting.keys(), ...dead.keys(), ...done.keys()])) {
      const counts = [waiting, dead, done].map((place) => place.get(id) ?? 0);
      const [left, buried, finished] = counts;
      const job = due.get(id);
      if (left + buried + finished !== job?.count || (job.tuple.fails ? finished : buried) > 0 || (first.last && left > 0)) {
        yield ['consumers', `${id} has ${job?.count ?? 0} copies, but waiting, dead and done are ${counts} ${cite(first)}`];
      }
    }

    const shipped = new Set((shipmentsAt.get(key) ?? []).filter(({ outcome }) => outcome.position < position).map(({ id }) => id));
    for (const id of new Set([...followUps.keys(), ...(first.last ? shipped : [])])) {
      if (followUps.get(id) !== 1 || !shipped.has(id)) {
        yield ['delivery', `${id} has ${shipped.has(id) ? '' : 'not '}committed, and has ${followUps.get(id) ?? 0} follow-ups ${cite(first)}`];
      }
    }
  }
}

/** What a census counted is judged as a read, by the replay. */
export function* censuses(history) {
  for (const requests of history.censuses) {
    const last = requests.at(-1);
    if (last.answer?.state !== 'committed' || last.answer.rewinds > 0) yield ['finishes', `a read-only workflow came to ${cite(last)}`];
  }
}
