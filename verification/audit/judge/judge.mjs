// Holds a record against the promises. A rule yields `[promise, evidence]` for each thing that is wrong.
import { groupBy } from '../rig/basics.mjs';
import { calls } from './calls.mjs';
import { History, notBefore } from './history.mjs';
import { majorities, realTime, shardsOf } from './order.mjs';
import { answers, ending, outcomes } from './outcomes.mjs';
import { purchases } from './purchases.mjs';
import { replay } from './replay.mjs';
import { views } from './views.mjs';

const RULES = [outcomes, answers, ending, replay, views, realTime, majorities, calls, purchases];
const REASONS = ['sold-out', 'no-funds', 'too-few-quotes', 'no-credit', 'rejected', 'approval-expired', 'cancelled', 'no-match'];

export function judge(record, rules = RULES) {
  const history = new History(record);
  return rules.flatMap((rule) => [...rule(history)]);
}

/** How much there was to judge, for each promise. Without cases, a promise has not been tested. */
export function coverage(record) {
  const history = new History(record);
  const { workflows, commits, snapshots, purchases, requests } = history;
  const resumed = purchases.filter(({ outcome }) => outcome?.resumes > 0);
  const repeats = history.all('call').length - new Set(history.all('call').map(({ key }) => key)).size;
  const isDelayedBy = (commit) => (outage) =>
    notBefore(commit) > outage.from &&
    notBefore(commit) < outage.until &&
    shardsOf(commit, history).some((shard) => outage.shards.includes(shard));
  const aborts = groupBy(workflows.filter(({ outcome }) => outcome?.reason), ({ outcome }) => outcome.reason);
  return {
    1: { commits: commits.length, 'last reads': snapshots.filter(({ first, isWhole }) => first.last && isWhole).length },
    2: { snapshots: snapshots.length, paged: snapshots.filter(({ pages }) => pages.length > 1).length },
    3: { ordered: commits.length + snapshots.length, 'cut-offs': history.all('isolation').length },
    4: { calls: history.all('call').length, 'keyed repeats': repeats, resumed: resumed.length },
    5: { 'commits delayed': commits.filter((commit) => history.all('outage').some(isDelayedBy(commit))).length },
    finishes: { workflows: workflows.length, faults: history.all('fault').length },
    reasons: Object.fromEntries(REASONS.map((reason) => [reason, aborts.get(reason)?.length ?? 0])),
    answers: { requests: requests.length },
  };
}
