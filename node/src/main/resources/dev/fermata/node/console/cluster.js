// Nodes, shards, and what they are busy with.

import { get, send } from './api.js';
import { Series } from './chart.js';
import { outage } from './condition.js';
import { address, badge, card, count, div, h, inNamespace, link, note, silence, span, table, view } from './dom.js';

const REFRESH_MILLIS = 1000;

/** They outlive the page, so that a look at a workflow does not wipe the charts. */
const series = { commits: new Series(), latency: new Series(), running: new Series(), conflicts: new Series() };

export function clusterPage() {
  const figures = view((activity, { shards }) => [tiles(activity, shards), silence(activity.silent)]);
  const obstacles = view(obstaclesCard);
  const shards = view(shardsCard);
  const nodes = view(nodesCard);
  const hottest = view(hottestCard);
  return {
    element: div('view', figures, div('columns', div('view', obstacles, shards), div('view', nodes, hottest))),
    async refresh() {
      const cluster = await get('/v1/cluster');
      obstacles.show(cluster);
      shards.show(cluster);
      nodes.show(cluster);
      const activity = JSON.parse(await send('GET', '/v1/activity'));
      figures.show(activity, cluster, Date.now()); // The charts move on even if nothing else does.
      hottest.show(activity.hottest);
      return REFRESH_MILLIS;
    },
  };
}

function tiles({ commitsPerSecond, abortsPerSecond, conflictsPerSecond, running, answerToAckMillis: latency, silent }, shards) {
  const paused = shards.reduce((sum, shard) => sum + shard.paused, 0);
  const unpaused = Math.max(0, running - paused);
  const tile = (title, figure, remark, line) =>
    card(title, div('figure', silent.length < shards.length ? figure : '?', span('note', remark)), line.draw());
  return div('tiles',
    tile('Commits a second', count(commitsPerSecond), `${count(abortsPerSecond)} aborts`, series.commits.add(commitsPerSecond)),
    tile('Answer to ack, p99', latency ? `${count(latency.p99)} ms` : '–', latency && `p50 ${count(latency.p50)} ms`,
      series.latency.add(latency?.p99 ?? 0)),
    tile('Running workflows, in all namespaces', count(unpaused),
      [link('workflows', { state: 'running' }, 'list'), paused > 0 && [' and ', link('workflows', { state: 'paused' }, `${count(paused)} paused`)]],
      series.running.add(unpaused)),
    tile('Conflicts a second', count(conflictsPerSecond), '', series.conflicts.add(conflictsPerSecond)));
}

function shardsCard({ shards, sequencer }) {
  const row = (name, group) => [
    name,
    group.replicas.map((node) => replica(node, group)),
    count(Math.max(0, ...Object.values(group.lag))),
    group.leader && group.running && Math.max(0, group.running - group.paused),
    group.leader && group.paused,
    group.leader && group.committing,
    outage(group) ? badge('down', outage(group)) : badge('up', 'serving'),
  ];
  return card('Shards',
    table(['Shard', 'Replicas', 'Lag#', 'Running#', 'Paused#', 'Committing#', 'State'],
      [...shards.map((shard) => row(shard.id, shard)), row('sequencer', sequencer)]),
    note('The leader is filled in. Lag is in log entries, for the replica that is furthest behind.'));
}

/** A replica that has reported its lag is there, even if it waits. */
function replica(node, { leader, waiting, lag }) {
  if (node === leader) return badge('leader', node);
  if (!Object.hasOwn(waiting, node)) return badge('follower', node);
  return badge(Object.hasOwn(lag, node) ? 'waiting' : 'down', node);
}

/** A node's replicas mostly wait for the same thing, so each reason is told once. */
function obstaclesCard({ shards, sequencer }) {
  const all = [...shards, sequencer].flatMap(({ id = 'sequencer', waiting, damage }) =>
    Object.entries({ ...damage, ...waiting }).map(([node, why]) => ({ id, reason: `${node}: ${why}` })));
  const rows = [...Map.groupBy(all, ({ reason }) => reason)].sort()
    .map(([reason, groups]) => [reason, span('note', groups.map(({ id }) => id).join(', '))]);
  return rows.length > 0 && card('Why replicas wait', table(['Node and reason', 'Shards'], rows));
}

function nodesCard({ nodes, shards, sequencer }) {
  const groups = [...shards, sequencer];
  return card('Nodes', table(['Node', 'State', 'Address', 'Leads#', 'Replicas#'], nodes.map((node) => [
    [node.id, node.zone && span('note', ` ${node.zone}`)],
    [state(node, groups), node.draining && badge('draining'), node.slow && span('note', ` ${node.slow}`)],
    span('note', node.http),
    groups.filter(({ leader }) => leader === node.id).length,
    node.replicaCount,
  ])));
}

/** Without a majority, the control group cannot say that a node is down. Its silence does. */
function state({ id, up, slow }, groups) {
  if (!up) return badge('down');
  if (slow) return badge('waiting', 'slow');
  const isIn = (part) => groups.some((group) => Object.hasOwn(group[part], id));
  return isIn('waiting') && !isIn('lag') ? badge('down', 'silent') : badge('up');
}

function hottestCard(hottest) {
  const meter = (rate) => {
    const bar = div('meter');
    bar.style.width = `${(100 * rate) / hottest[0].attemptsPerSecond}%`;
    return div('gauge', bar);
  };
  const href = ({ namespace, channel, key }) => (namespace
    ? inNamespace(namespace, address('tuples', { channel: channel.slice(namespace.length + 1), key }))
    : address('tuples', { channel, key }));
  const rows = hottest.map((hot) =>
    [h('a', { href: href(hot) }, `${hot.channel}/${hot.key}`), meter(hot.attemptsPerSecond), count(hot.attemptsPerSecond)]);
  return card('Hottest channels',
    rows.length > 0 ? table(['Channel', '', 'Changes/s#'], rows) : note('Nothing has changed in the last few seconds.'));
}
