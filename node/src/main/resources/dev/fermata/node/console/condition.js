// What every page must say: that this node has stopped answering, or that the cluster cannot do all its work.

import { send } from './api.js';
import { h, time, view } from './dom.js';

const REFRESH_MILLIS = 2000;

/** A node answers this request within a second, however many others are down. */
const TIMEOUT_MILLIS = 4000;

export async function watchCondition(element) {
  const banners = view((trouble, since, notices) => [
    trouble && h('p', { className: 'banner' }, trouble, since && [' What you see is from ', time(since), '.']),
    notices.map((text) => h('p', { className: 'banner notice' }, text)),
  ]);
  element.append(banners);
  for (let heard; ; await new Promise((resume) => setTimeout(resume, REFRESH_MILLIS))) {
    if (document.hidden) continue;
    const { cluster, failure } = await send('GET', '/v1/cluster', undefined, TIMEOUT_MILLIS)
      .then((text) => ({ cluster: JSON.parse(text) })).catch((failure) => ({ failure }));
    const trouble = failure && !failure.isFinal && failure.message;
    if (cluster) heard = new Date().toISOString();
    banners.show(trouble, trouble && heard, cluster ? noticesOf(cluster) : []);
    document.body.classList.toggle('stale', Boolean(trouble));
  }
}

/** What keeps a group from serving, if anything does. */
export function outage({ leader, replicas, waiting }) {
  if (!leader) return 'no leader';
  return 2 * Object.keys(waiting).length < replicas.length ? null : 'no majority';
}

function noticesOf({ id, readOnly, restoring, shards, sequencer }) {
  if (!id) return ['This node has not joined a cluster yet.'];
  const stopped = shards.filter(outage).length;
  return [
    readOnly && 'The cluster is read-only, until "fermata read-only --undo".',
    restoring && 'The cluster is being restored.',
    stopped > 0 && `${stopped} of ${shards.length} shards cannot serve. What needs them waits for a majority of their replicas.`,
    outage(sequencer) && 'The sequencer cannot serve. Commits and reads wait for a majority of its replicas.',
  ].filter(Boolean);
}
