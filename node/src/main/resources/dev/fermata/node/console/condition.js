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
    const { notices, failure } = await fetchNotices().then((notices) => ({ notices }), (failure) => ({ failure }));
    const trouble = failure && !failure.isFinal && failure.message;
    if (notices) heard = new Date().toISOString();
    banners.show(trouble, trouble && heard, notices ?? []);
    document.body.classList.toggle('stale', Boolean(trouble));
  }
}

/** A namespace's token may not see the cluster, but is told of its mode. */
async function fetchNotices() {
  const fetched = async (path) => JSON.parse(await send('GET', path, undefined, TIMEOUT_MILLIS));
  try {
    return noticesOf(await fetched('/v1/cluster'));
  } catch (failure) {
    if (failure.status !== 403) throw failure;
    return noticesOfMode(await fetched('/v1/namespace'));
  }
}

/** What keeps a group from serving, if anything does. */
export function outage({ leader, replicas, waiting }) {
  if (!leader) return 'no leader';
  return 2 * Object.keys(waiting).length < replicas.length ? null : 'no majority';
}

function noticesOfMode({ readOnly, restoring }) {
  return [
    readOnly && 'The cluster is read-only, until "fermata read-only --undo".',
    restoring && 'The cluster is being restored.',
  ].filter(Boolean);
}

function noticesOf({ id, shards, sequencer, ...mode }) {
  if (!id) return ['This node has not joined a cluster yet.'];
  const stopped = shards.filter(outage).length;
  return [
    ...noticesOfMode(mode),
    stopped > 0 && `${stopped} of ${shards.length} shards cannot serve. What needs them waits for a majority of their replicas.`,
    outage(sequencer) && 'The sequencer cannot serve. Commits and reads wait for a majority of its replicas.',
  ].filter(Boolean);
}
