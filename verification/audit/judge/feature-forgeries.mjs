// Forgeries for the records that have the load of load/features.mjs, in the form of those in forgeries.mjs.
import { backups } from './backups.mjs';
import { calls } from './calls.mjs';
import { amend, repeat, retell, rewrite, swap } from './doctoring.mjs';
import { feed } from './feed.mjs';
import { censuses, tallies } from './office.mjs';
import { operations } from './operations.mjs';
import { purchases } from './purchases.mjs';
import { replay } from './replay.mjs';
import { retries, waits } from './retries.mjs';
import { deliveries, migrations, migrationsOf, shipments } from './shipments.mjs';
import { expiry, schedule } from './triggers.mjs';

const AN_HOUR = 3_600_000;

const shipped = (history, test = () => true) => history.commits.findLast((commit) => commit.parcel && test(commit));

const reship = (record, shipment, change) => retell(record, shipment, { result: { ...shipment.outcome.result, ...change } });

const fullPage = ({ feedPages }) => feedPages.find(({ answer }) => new Set(answer.changes.map(({ position }) => position)).size > 2);

const lastTally = (history) => history.tallies.find(({ first, pages, rows }) => first.last && pages.length === 1 && rows(2)[0] && rows(3)[0]).first;

const lastTicks = ({ tallies: all }) => all.find(({ first, queries }) => first.last && queries[0].key === 'a0').pages.at(-1);

const inList = (wanted, change) => (rows, index) => (index === wanted ? change(rows) : rows);

/** `needs` names a kind of event without which a forgery is left out. `calm` removes the faults first, since they excuse repeats. */
export const FEATURE_FORGERIES = {
  'a failover forgets a recorded Retry-After': ['retries', retries, (record, history) => {
    const isAcrossFault = ({ refusal: { responded }, isRecorded }) =>
      isRecorded && history.isDisturbed(responded, responded) && !history.overlaps('freeze', responded - 3000, responded + 9000);
    const { refusal, repeat: early } = [...waits(history)].find((wait) => wait.refusal.retryAfter === 8 && isAcrossFault(wait));
    return swap(record, refusal, { retryAfter: 1 + (early.arrived - refusal.responded) / 1000 });
  }],
  'a call gets an attempt too many': ['4', calls, (record, { purchases: all }) => {
    const isSpent = ({ input, sends }) => sends('credit').filter(({ manner }) => manner === 'refuse').length === input.attempts;
    const last = all.find((purchase) => isSpent(purchase) && purchase.sends('credit').at(-1).manner === 'refuse').sends('credit').at(-1);
    return repeat(record, last, { arrived: last.arrived + 100 });
  }, { calm: true }],
  'a call is given up with attempts left': ['reasons', purchases, (record, { commits }) => {
    const isRetried = ({ input, sends }) => input?.attempts > 1 && sends('credit').filter(({ manner }) => manner === 'refuse').length === 1;
    return retell(record, commits.find(isRetried), { state: 'aborted', reason: 'no-credit' });
  }],
  'a migration repeats a once call': ['4', calls, (record, history) =>
    repeat(record, shipped(history, ({ sends }) => sends('label')[0]).sends('label')[0], {})],
  'a migration changes a random number': ['4', shipments, (record, history) => reship(record, shipped(history), { luck: -1 })],
  'a migrated workflow ends on its old code': ['migration', migrations, (record, history) => {
    const tried = migrationsOf(history);
    const moved = shipped(history, ({ id }) => tried.get(id)?.at(-1).outcome === 'migrated');
    return reship(record, moved, { version: moved.outcome.result.version - 1 });
  }],
  'a refused workflow ends on the new code': ['migration', migrations, (record, history) => {
    const tried = migrationsOf(history);
    const deployed = (release) => history.requests.find((request) => request.op === 'deploy' && request.release === release).sent;
    // One that was accepted only after the deploy began may rightly run the new code.
    const wasThere = ({ statuses }, release) => statuses.some(({ status, ended }) => status === 202 && ended < deployed(release));
    const isRefused = (shipment) =>
      tried.get(shipment.id)?.every(({ outcome, request }) => outcome === 'refused' && wasThere(shipment, request.release));
    const kept = shipped(history, isRefused);
    return reship(record, kept, { version: tried.get(kept.id).at(-1).request.release });
  }],
  'the same code is refused': ['migration', migrations, (record, { requests }) => {
    const request = requests.find(({ op, status, body }) => op === 'migrate' && status === 200 && !body.ids[0].startsWith('ship-'));
    return amend(record, request, { results: [{ id: request.body.ids[0], outcome: 'refused' }] });
  }],
  'an after-commit call is dropped': ['delivery', deliveries, (record, history) => {
    const { id } = shipped(history);
    return record.filter(({ order, slot, manner }) => !(order === id && slot === 'notify' && manner === 'direct'));
  }],
  'an aborted workflow makes its after-commit call': ['delivery', deliveries, (record, history) =>
    retell(record, shipped(history), { state: 'aborted', reason: 'declined' })],
  'a failed call is sent again unasked': ['4', calls, (record) => record.filter(({ op }) => op !== 'resend'), { calm: true }],
  'a delivered call comes again': ['4', calls, (record, history) => {
    const last = shipped(history).sends('notify').at(-1);
    return repeat(record, last, { arrived: last.arrived + AN_HOUR });
  }, { calm: true }],
  'a start after the commit happens twice': ['delivery', tallies, (record, history) =>
    rewrite(record, lastTally(history), inList(3, ([row, ...rest]) => [{ ...row, count: 2 }, ...rest]))],
  'a start after the commit is lost': ['delivery', tallies, (record, history) =>
    rewrite(record, lastTally(history), inList(3, (rows) => rows.slice(1)))],
  'the feed has a gap': ['feed', feed, (record, history) =>
    amend(record, fullPage(history), { changes: fullPage(history).answer.changes.slice(1) })],
  'the feed is out of order': ['feed', feed, (record, history) =>
    amend(record, fullPage(history), { changes: fullPage(history).answer.changes.toReversed() })],
  'a page of the feed ignores its limit': ['feed', feed, (record, { feedPages }) =>
    swap(record, feedPages.find(({ answer }) => answer.changes.length > 100), { limit: 1 })],
  'the feed withholds what was acknowledged': ['feed', feed, (record, { feedPages }) => {
    const page = feedPages.findLast(({ answer, sent, ended }) => answer.changes.length > 100 && ended - sent < 10_000);
    return amend(record, page, { changes: [], next: page.after });
  }],
  'a job is done twice': ['consumers', tallies, (record, history) =>
    rewrite(record, lastTally(history), inList(2, ([row, ...rest]) => [{ ...row, count: row.count + 1 }, ...rest]))],
  'a job is lost': ['consumers', tallies, (record, history) => rewrite(record, lastTally(history), inList(2, (rows) => rows.slice(1)))],
  'a scheduled time runs twice': ['triggers', schedule, (record, history) =>
    rewrite(record, lastTicks(history), inList(6, ([row, ...rest]) => [{ ...row, count: 2 }, ...rest]))],
  'scheduled times never run': ['triggers', schedule, (record, history) => rewrite(record, lastTicks(history), inList(6, (rows) => rows.slice(5)))],
  'an expired tuple is lost': ['triggers', expiry, (record, history) => rewrite(record, lastTally(history), inList(5, (rows) => rows.slice(1)))],
  'a tuple expires early': ['triggers', expiry, (record, history) => swap(record, lastTally(history), { endedByWallClock: 0 })],
  'a backup lacks a tuple': ['backups', replay, (record, history) => {
    const [restore] = history.all('restore');
    return swap(record, restore, { channels: restore.channels.map((each) => ({ ...each, rows: each.rows.slice(1) })) });
  }, { needs: 'backup' }],
  'a restore forgets a commit': ['backups', backups, (record, history) => {
    const [restore] = history.all('restore');
    return swap(record, restore, { statuses: { ...restore.statuses, opening: { state: 'running' } } });
  }, { needs: 'backup' }],
  'a read-only workflow leaves its snapshot': ['2', replay, (record, history) => {
    const last = history.censuses[0].at(-1);
    return amend(record, last, { result: { counts: last.answer.result.counts.with(5, last.answer.result.counts[5] + 1) } });
  }],
  'a read-only workflow rewinds': ['finishes', censuses, (record, history) => amend(record, history.censuses[0].at(-1), { rewinds: 1 })],
  'a resharding stops halfway': ['operations', operations, (record, history) => {
    const [end] = history.all('end');
    return swap(record, end, { layout: { shards: end.layout.shards.slice(1) } });
  }],
  'a format is switched on beside an old build': ['operations', operations, (record, history) =>
    swap(record, history.all('upgrade')[0], { mixed: history.all('upgrade')[0].after }), { needs: 'upgrade' }],
  'a rolling restart repeats a call': ['4', calls, (record, history) => {
    const elections = record.filter(({ kind }) => kind === 'election');
    const isBesideElection = ({ arrived }) => elections.some(({ from, until }) => from < arrived && arrived < until);
    const isInRestart = ({ arrived }) => history.overlaps('rolling', arrived, arrived) && !history.isDisturbed(arrived, arrived + 2000);
    const call = history.all('call').find((send) => send.slot === 'credit' && send.manner === 'direct' && isInRestart(send) && isBesideElection(send));
    return repeat(record, call, { arrived: call.arrived + 100 });
  }, { needs: 'rolling' }],
  'a reboot beside a dead node waits for it': ['operations', operations, (record, history) =>
    swap(record, history.all('service')[0], { until: history.all('service')[0].from }), { needs: 'service' }],
};
