// Each page of the change feed against the commits that clients were told of.
import { canonical, equal, groupBy } from '../rig/basics.mjs';
import { cite, effectsOf } from './history.mjs';
import { countWhile } from './views.mjs';

export function* feed(history) {
  const switched = history.all('upgrade')[0]?.switched ?? -Infinity;
  const older = new Set(history.commits.filter(({ began }) => began < switched).map(({ id }) => id));
  for (const [channel, pages] of groupBy(history.feedPages, ({ channel }) => channel)) {
    const changes = changesOf(history.commits, channel);
    const below = (position) => countWhile(changes, (change) => change.position < position);
    for (const page of pages) {
      const { after, limit, sent, ended, answer } = page;
      // A reader that starts from a snapshot at P has not seen a commit at P.
      const expected = changes.slice(below(after), below(answer.next));
      const [given, due] = [answer.changes, expected].map((list) => list.map(nameOf).sort());
      if (!equal(given, due)) {
        const [missing, extra] = [due.filter((name) => !given.includes(name)), given.filter((name) => !due.includes(name))];
        yield ['feed', `${given.length} changes for ${due.length}, without ${missing[0]}, with ${extra[0]} ${cite(page)}`];
      }
      const ranks = answer.changes.map(({ position, count }) => `${position}${count < 0 ? 0 : 1}`);
      if (answer.next < after || !equal(ranks, ranks.toSorted())) yield ['feed', `out of order: ${cite(page)}`];
      // A page ends with the commit that fills it. Only an older format's commits at the very next positions may follow that.
      const beyond = answer.changes.slice(limit - 1);
      const room = ({ workflow }) => (older.has(workflow) ? 1n : 0n);
      if (beyond.some((change, index) => index > 0 && numberOf(change) - numberOf(beyond[index - 1]) > room(change))) yield ['feed', `over the limit: ${cite(page)}`];
      const withheld = given.length === 0 && ended - sent < 10_000 && changes.slice(below(after)).find(({ acked }) => acked < sent);
      if (withheld) yield ['feed', `empty, although ${withheld.workflow} had been acknowledged: ${cite(page)}`];
    }
  }
}

const numberOf = ({ position }) => BigInt(`0x${position.replaceAll('-', '')}`);

const nameOf = ({ position, workflow, key, tuple, count }) => `${position} ${workflow} ${key} ${canonical(tuple)} ${count}`;

/** Each take of the load names its whole tuple, and no commit both takes and puts the same one. */
function changesOf(commits, wanted) {
  return commits
    .flatMap((commit) => {
      const { take, put } = effectsOf(commit);
      const about = { position: commit.outcome.position, workflow: commit.id, acked: commit.ack.ended };
      return [...take.map((op) => ({ ...op, tuple: op.match, count: -op.count })), ...put]
        .filter(({ channel }) => channel === wanted)
        .map((op) => ({ ...op, ...about }));
    })
    .sort((a, b) => (a.position < b.position ? -1 : 1));
}
