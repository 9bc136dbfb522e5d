// What is promised of resharding, upgrades and reboots, beyond the five promises.
import { canonical, clock } from '../rig/basics.mjs';
import { cite } from './history.mjs';
import { shardsOf } from './order.mjs';

export function* operations(history) {
  const [{ layout }] = history.all('end');
  const reshard = history.requests.findLast(({ op, status }) => op === 'reshard' && status === 200);
  if (reshard && layout?.shards.length !== reshard.body.shards) {
    yield ['operations', `${layout?.shards.length} shards serve at the end, after ${cite(reshard)}`];
  }

  for (const upgrade of history.all('upgrade')) {
    const { before, mixed, after, exitOfOldBuild } = upgrade;
    if (mixed !== before || !(after > before) || exitOfOldBuild !== 1) yield ['operations', `the upgrade went so: ${canonical(upgrade)}`];
  }

  for (const { from, until } of history.all('service')) {
    const commits = history.commits.filter(({ began, ack }) => began >= from && ack.ended <= until);
    const served = new Set(commits.flatMap((commit) => shardsOf(commit, history)));
    const idle = [...new Set(history.shardOf.values())].filter((shard) => !served.has(shard));
    if (idle.length > 0) yield ['operations', `shards ${idle} committed nothing from ${clock(from)} to ${clock(until)}, though they needed no operator`];
  }
}
