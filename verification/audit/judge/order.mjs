// Positions against the clock, and acks against majorities.
import { clock, groupBy } from '../rig/basics.mjs';
import { cite, effectsOf, notBefore } from './history.mjs';

export function* realTime(history) {
  const placed = history.workflows.filter(({ outcome }) => outcome?.position);
  const operations = [
    ...history.snapshots.map(({ first, position }) => ({ what: 'read', began: first.sent, seen: first, position })),
    ...placed.map((workflow) => ({
      what: workflow.outcome.state,
      began: notBefore(workflow),
      seen: workflow.ack,
      position: workflow.outcome.position,
    })),
  ];
  const ends = operations.filter(({ what }) => what !== 'aborted').sort((a, b) => a.seen.ended - b.seen.ended);
  // A commit at P comes after a read at P.
  const rank = ({ what, position }) => `${position}${what === 'committed' ? 1 : 0}`;

  let latest;
  let next = 0;
  for (const operation of operations.sort((a, b) => a.began - b.began)) {
    for (; next < ends.length && ends[next].seen.ended < operation.began; next++) {
      if (!latest || rank(ends[next]) > rank(latest)) latest = ends[next];
    }
    if (latest && rank(operation) < rank(latest)) {
      yield ['3', `${cite(operation.seen)} began at ${clock(operation.began)}, yet precedes ${cite(latest.seen)}`];
    }
  }

  if (new Set(operations.map(({ position }) => position.length)).size > 1) yield ['3', 'positions differ in width'];
  for (const [position, sharers] of groupBy(history.commits, ({ outcome }) => outcome.position)) {
    if (!position || sharers.length > 1) yield ['3', `${sharers.map(({ id }) => id)} committed at ${position}`];
  }
}

export function* majorities(history) {
  for (const outage of history.all('outage')) {
    for (const commit of history.commits) {
      const lost = shardsOf(commit, history).filter((shard) => outage.shards.includes(shard));
      if (lost.length > 0 && commit.ack.ended < outage.until && notBefore(commit) > outage.from) {
        yield ['5', `shards ${lost} had no majority from ${clock(outage.from)} ${cite(commit.ack)}`];
      }
    }
    for (const { home, began, statuses } of history.workflows) {
      const accepted = statuses.find(({ status, ended }) => status === 202 && ended < outage.until);
      if (accepted && began > outage.from && outage.shards.includes(home)) {
        yield ['5', `shard ${home} had no majority from ${clock(outage.from)} ${cite(accepted)}`];
      }
    }
  }
  for (const { node, from, until } of history.all('isolation')) {
    for (const { first } of history.snapshots) {
      if (first.node === node && first.sent > from && first.ended < until) {
        yield ['3', `a node that was cut off answered ${cite(first)}`];
      }
    }
  }
}

export function shardsOf(commit, history) {
  const { take, put } = effectsOf(commit);
  return [commit.home, ...[...take, ...put].map(({ key }) => history.shardOf.get(key))];
}
