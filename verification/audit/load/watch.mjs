// What the cluster says of itself, as time goes by.
import { equal, now, sleep } from '../rig/basics.mjs';

/** A loaded machine causes elections of its own, and those may lose calls as a fault does. */
export async function watchElections(cluster, record, dice) {
  for (let before, from = now(); ; await sleep(300)) {
    const asked = now();
    const layout = await cluster.layout(dice.pick(cluster.nodes));
    if (!layout) continue;
    const leaders = [layout.shards.map(({ leader }) => leader), layout.nodes.map(({ up }) => up)];
    if (before && !equal(before, leaders)) record.push({ kind: 'election', from, until: now() });
    [before, from] = [leaders, asked];
  }
}

/** For faults that others inflict: the judge needs to know where the replicas were, and when all was well again. */
export async function watchRecovery(cluster, record) {
  for (; ; await sleep(500)) {
    const at = now();
    const [isReady, ...layouts] = await Promise.all([cluster.isReady(), ...cluster.nodes.map(cluster.layout)]);
    const views = layouts.filter(Boolean).map(({ shards }) => shards.map(({ replicas }) => replicas));
    record.push({ kind: 'survey', at, isReady, views });
  }
}
