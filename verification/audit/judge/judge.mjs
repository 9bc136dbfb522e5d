// Holds a record against the promises. A rule yields `[promise, evidence]` for each thing that is wrong.
import { groupBy, sum } from '../rig/basics.mjs';
import { backups } from './backups.mjs';
import { BOOKING_RULES, coverageOfBookings } from './bookings.mjs';
import { calls } from './calls.mjs';
import { feed } from './feed.mjs';
import { History, notBefore } from './history.mjs';
import { censuses, tallies } from './office.mjs';
import { operations } from './operations.mjs';
import { majorities, realTime, shardsOf } from './order.mjs';
import { answers, ending, outcomes } from './outcomes.mjs';
import { purchases } from './purchases.mjs';
import { replay } from './replay.mjs';
import { retries, waits } from './retries.mjs';
import { deliveries, migrations, migrationsOf, shipments } from './shipments.mjs';
import { expiry, offersOf, schedule, ticksOf } from './triggers.mjs';
import { views } from './views.mjs';

const RULES = [outcomes, answers, ending, replay, views, realTime, majorities, calls, purchases];
const FEATURE_RULES = [retries, shipments, migrations, deliveries, feed, tallies, censuses, schedule, expiry, operations, backups];
const REASONS = ['sold-out', 'no-funds', 'too-few-quotes', 'no-credit', 'rejected', 'approval-expired', 'cancelled', 'no-match'];

export function judge(record, rules = [...RULES, ...FEATURE_RULES, ...BOOKING_RULES]) {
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
    ...(history.all('features').length > 0 && coverageOfFeatures(history)),
    ...(history.all('bookings').length > 0 && coverageOfBookings(history)),
  };
}

function coverageOfFeatures(history) {
  const { requests, shipments, feedPages } = history;
  const waited = [...waits(history)];
  const isAcrossFault = ({ refusal, repeat, isRecorded }) => isRecorded && history.overlaps('fault', refusal.responded, repeat.arrived);
  const moves = groupBy([...migrationsOf(history).values()].flat(), ({ outcome }) => outcome);
  const count = (op) => requests.filter((request) => request.op === op && request.status === 200).length;
  const shipped = shipments.filter(({ outcome }) => outcome?.result);
  const done = { reshardings: count('reshard'), upgrades: history.all('upgrade').length, 'rolling restarts': history.all('rolling').length, 'reboots beside a dead node': history.all('service').length };
  return {
    retries: {
      refusals: history.all('call').filter(({ manner }) => manner === 'refuse').length,
      'with Retry-After': waited.length,
      'of those recorded, during a fault': waited.filter(isAcrossFault).length,
    },
    migration: {
      deploys: count('deploy'),
      migrated: moves.get('migrated')?.length ?? 0,
      refused: moves.get('refused')?.length ?? 0,
      'paused and then committed': shipped.filter(({ statuses }) => statuses.some(({ answer }) => answer?.paused)).length,
    },
    delivery: { 'after-commit calls': shipped.length, resent: count('resend') },
    feed: { pages: feedPages.length, changes: sum(feedPages.map(({ answer }) => answer.changes.length)) },
    consumers: {
      jobs: history.commits.filter(({ id }) => id.startsWith('job-')).length,
      'last tallies': history.tallies.filter(({ first }) => first.last).length,
      'read-only workflows': history.censuses.length,
    },
    triggers: { offers: offersOf(history).length, 'scheduled runs': sum(history.tallies.filter(({ first }) => first.last).map((tally) => ticksOf(tally).length)) },
    ...(history.all('backup').length > 0 && { backups: { begun: history.all('backup').length, restored: history.all('restore').length } }),
    operations: Object.fromEntries(Object.entries(done).filter(([what, times]) => times > 0 || what === 'reshardings')),
  };
}
