// Nodes, shards, and what they are busy with.

import { get } from './api.js';
import { Series } from './chart.js';
import { badge, card, count, div, fill, link, note, silence, span, table, view } from './dom.js';

const REFRESH_MILLIS = 1000;

/** They outlive the page, so that a look at a workflow does not wipe the charts. */
const series = { commits: new Series(), latency: new Series(), running: new Series(), conflicts: new Series() };

export function clusterPage() {
  const figures = div('view');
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
      const activity = await get('/v1/activity');
      fill(figures, silence(activity.silent), activity.silent.length < cluster.shards.length && tiles(activity));
      hottest.show(activity.hottest);
      return REFRESH_MILLIS;
    },
  };
}

function tiles({ commitsPerSecond, abortsPerSecond, conflictsPerSecond, running, answerToAckMillis: latency }) {
  const tile = (title, figure, remark, line) => card(title, div('figure', figure, span('note', remark)), line.draw());
  return div('tiles',
    tile('Commits a second', count(commitsPerSecond), `${count(abortsPerSecond)} aborts`, series.commits.add(commitsPerSecond)),
    tile('Answer to ack, p99', latency ? `${count(latency.p99)} ms` : '–', latency && `p50 ${count(latency.p50)} ms`,
      series.latency.add(latency?.p99 ?? 0)),
    tile('Running workflows', count(running), link('workflows', { state: 'running' }, 'list'), series.running.add(running)),
    tile('Conflicts a second', count(conflictsPerSecond), '', series.conflicts.add(conflictsPerSecond)));
}

function shardsCard({ shards, sequencer }) {
  const row = (name, group) => [
    name,
    group.replicas.map((node) => replica(node, group)),
    count(Math.max(0, ...Object.values(group.lag))),
    group.leader && group.running,
    group.leader && group.committing,
    health(group),
  ];
  return card('Shards',
    table(['Shard', 'Replicas', 'Lag#', 'Running#', 'Committing#', 'State'],
      [...shards.map((shard) => row(shard.id, shard)), row('sequencer', sequencer)]),
    note('The leader is filled in. Lag is in log entries, for the replica that is furthest behind.'));
}

/** A replica that has reported its lag is there, even if it waits. */
function replica(node, { leader, waiting, lag }) {
  if (node === leader) return badge('leader', node);
  if (!Object.hasOwn(waiting, node)) return badge('follower', node);
  return badge(Object.hasOwn(lag, node) ? 'waiting' : 'down', node);
}

function health({ leader, replicas, waiting }) {
  if (!leader) return badge('down', 'no leader');
  return 2 * Object.keys(waiting).length < replicas.length ? badge('up', 'serving') : badge('down', 'no majority');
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
  const rows = hottest.map(({ channel, key, attemptsPerSecond: rate }) =>
    [link('tuples', { channel, key }, `${channel}/${key}`), meter(rate), count(rate)]);
  return card('Hottest channels',
    rows.length > 0 ? table(['Channel', '', 'Changes/s#'], rows) : note('Nothing has changed in the last few seconds.'));
}
