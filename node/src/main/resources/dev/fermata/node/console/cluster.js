// Nodes, shards, and what they are busy with.

import { get, send } from './api.js';
import { Series } from './chart.js';
import { outage } from './condition.js';
import { busiest, servicesCard, typesCard } from './delays.js';
import { address, badge, card, count, div, h, inNamespace, link, millis, note, silence, span, table, view } from './dom.js';

const REFRESH_MILLIS = 1000;

/** They outlive the page, so that a look at a workflow does not wipe the charts. */
const series = { commits: new Series(), duration: new Series(), latency: new Series(), running: new Series(), conflicts: new Series() };

export function clusterPage() {
  const figures = view((activity, { shards }) => [tiles(activity, shards), silence(activity.silent)]);
  const obstacles = view(obstaclesCard);
  const shards = view(shardsCard);
  const nodes = view(nodesCard);
  const hottest = view(hottestCard);
  const services = view(servicesCard);
  const types = view(typesCard);
  let speeds = [];
  return {
    element: div('view', figures, obstacles, div('columns', div('view', services, nodes), div('view', types, hottest)), shards),
    async refresh() {
      const cluster = await get('/v1/cluster');
      obstacles.show(cluster);
      shards.show(cluster, speeds);
      nodes.show(cluster);
      const activity = JSON.parse(await send('GET', '/v1/activity'));
      figures.show(activity, cluster, Date.now()); // The charts move on even if nothing else does.
      speeds = activity.shards;
      shards.show(cluster, speeds);
      services.show(activity.services);
      types.show(activity.types, activity.ackPhaseMillis);
      hottest.show(activity.hottest);
      return REFRESH_MILLIS;
    },
  };
}

function tiles({ commitsPerSecond, abortsPerSecond, conflictsPerSecond, running, answerToAckMillis: latency, types, silent }, shards) {
  const paused = shards.reduce((sum, shard) => sum + shard.paused, 0);
  const unpaused = Math.max(0, running - paused);
  const { type, durationMillis: duration } = busiest(types) ?? {};
  const tile = (title, figure, remark, line) =>
    card(title, div('figure', silent.length < shards.length ? figure : '?', span('note', remark)), line.draw());
  return div('tiles',
    tile('Commits a second', count(commitsPerSecond), `${count(abortsPerSecond)} aborts`, series.commits.add(commitsPerSecond)),
    tile('Start to end, p99', duration ? millis(duration.p99) : '–', duration && `${type}, p50 ${millis(duration.p50)}`,
      series.duration.add(duration?.p99 ?? 0)),
    tile('Answer to ack, p99', latency ? millis(latency.p99) : '–', latency && `p50 ${millis(latency.p50)}`,
      series.latency.add(latency?.p99 ?? 0)),
    tile('Running workflows, in all namespaces', count(unpaused),
      [paused > 0 && `and ${count(paused)} paused. `, 'In this one: ', link('workflows', { state: 'running' }, 'running'),
        paused > 0 && [', ', link('workflows', { state: 'paused' }, 'paused')]],
      series.running.add(unpaused)),
    tile('Conflicts a second', count(conflictsPerSecond), '', series.conflicts.add(conflictsPerSecond)));
}

function shardsCard({ shards, sequencer }, speeds) {
  const speedOf = new Map(speeds.map((speed) => [speed.shard, speed]));
  const p99 = (latency) => latency && millis(latency.p99);
  const row = (name, group) => [
    name,
    group.replicas.map((node) => replica(node, group)),
    count(Math.max(0, ...Object.values(group.lag))),
    group.leader && group.running && Math.max(0, group.running - group.paused),
    group.leader && group.paused,
    group.leader && group.committing,
    speedOf.has(name) && count(speedOf.get(name).commitsPerSecond),
    p99(speedOf.get(name)?.answerToAckMillis),
    p99(speedOf.get(name)?.decisionMillis),
    speedOf.has(name) && millis(speedOf.get(name).laneLagMillis),
    outage(group) ? badge('down', outage(group)) : badge('up', 'serving'),
  ];
  return card('Shards',
    table(['Shard', 'Replicas', 'Lag#', 'Running#', 'Paused#', 'Committing#', 'Commits/s#', 'Ack#', 'Write#', 'Lane#', 'State'],
      [...shards.map((shard) => row(shard.id, shard)), row('sequencer', sequencer)]),
    note('The leader is filled in. Lag is in log entries, for the replica that is furthest behind. Ack and Write are the p99 from '
      + 'answer to ack and of logging a decision. Lane is how late the leader\'s thread runs.'));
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
  const rows = hottest.map((hot) => [
    [h('a', { href: href(hot) }, `${hot.channel}/${hot.key}`), meter(hot.attemptsPerSecond)],
    hot.shard,
    count(hot.attemptsPerSecond),
    count(hot.conflictsPerSecond),
    millis(hot.prepareMillis),
  ]);
  return card('Hottest channels',
    rows.length > 0 ? table(['Channel', 'Shard#', 'Changes/s#', 'Conflicts/s#', 'Prepare#'], rows) : note('Nothing has changed in the last few seconds.'));
}
