// Shows that the judge can fail: each forgery doctors the real record, and must draw a new complaint.
import { BOOKING_FORGERIES } from './booking-forgeries.mjs';
import { calls } from './calls.mjs';
import { repeat, retell, rewrite, swap } from './doctoring.mjs';
import { FEATURE_FORGERIES } from './feature-forgeries.mjs';
import { History, showsEnd } from './history.mjs';
import { judge } from './judge.mjs';
import { majorities, realTime } from './order.mjs';
import { answers, outcomes } from './outcomes.mjs';
import { purchases } from './purchases.mjs';
import { replay } from './replay.mjs';
import { views } from './views.mjs';

const sale = ({ commits }) => commits.findLast(({ input }) => input);

/** For each: the promise that it breaks, the rule that must notice, and the doctoring. */
const FORGERIES = {
  'a commit is missing from the last read': ['1', replay, (record, { snapshots }) => {
    const { first } = snapshots.find(({ first, isWhole }) => first.last && isWhole);
    return rewrite(record, first, (rows) => rows.slice(1));
  }],
  'an ack is taken back': ['1', outcomes, (record, history) => {
    const last = sale(history).statuses.findLast(showsEnd);
    return swap(record, last, { answer: { ...last.answer, state: 'running' } });
  }],
  'a read shows a staged take': ['2', replay, (record, { snapshots }) => {
    const { first } = snapshots.find(({ queries }) => queries.length === 3);
    return rewrite(record, first, ([row, ...rest]) => (row ? [{ ...row, count: row.count - 1 }, ...rest] : []));
  }],
  'a call rests on stock that was not there': ['2', views, (record, { purchases }) => {
    const turnedAway = purchases.filter(({ outcome, calls }) => outcome?.reason === 'sold-out' && calls.length === 0);
    return [...record, ...turnedAway.map(({ id, began }) => ({ kind: 'call', order: id, arrived: began }))];
  }],
  'a late read gets an early snapshot': ['3', realTime, (record, { snapshots }) =>
    swap(record, snapshots[0].first, { sent: snapshots.at(-1).first.sent, ended: snapshots.at(-1).first.ended })],
  'a no-match commits': ['3', replay, (record, { workflows }) =>
    retell(record, workflows.find(({ outcome }) => outcome?.reason === 'no-match'), { state: 'committed' })],
  'a once call is sent twice': ['4', calls, (record, history) => {
    const purchase = history.commits.find(({ input, sends }) => input && !input.suppliers[0].keyed && sends('s0')[0]);
    return repeat(record, purchase.sends('s0')[0], {});
  }],
  'a recorded answer is fetched again': ['4', calls, (record, history) => {
    const isConfirmed = ({ status }) => status === 200;
    const purchase = history.commits.find(({ replies }) => replies('credit').some(isConfirmed));
    return repeat(record, purchase.sends('credit')[0], { arrived: purchase.ack.ended + 3_600_000 });
  }],
  'a resumed negotiation goes another way': ['4', calls, (record, history) => {
    const report = history.all('call').find(({ request }) => request.digest);
    return repeat(record, report, { bytes: report.bytes.replace(report.request.digest, 'another') });
  }],
  'a second answer replaces the first': ['4', purchases, (record, history) => {
    const { result } = sale(history).outcome;
    return retell(record, sale(history), { result: { ...result, approval: `second-${result.approval}` } });
  }],
  'an outage lasts until after the acks': ['5', majorities, (record, history) =>
    swap(record, history.all('outage').find(({ shards }) => shards.length > 0), { until: Infinity })],
  'a purchase never ends': ['finishes', outcomes, (record, history) => retell(record, sale(history), { state: 'running' })],
  'an approved purchase is rejected': ['reasons', purchases, (record, history) =>
    retell(record, sale(history), { state: 'aborted', reason: 'rejected' })],
  'a purchase in stock is sold out': ['reasons', replay, (record, history) =>
    retell(record, sale(history), { state: 'aborted', reason: 'sold-out' })],
  'a clash is accepted': ['answers', answers, (record, { requests }) =>
    swap(record, requests.find(({ status }) => status === 409), { status: 202 })],
};

/** The names of the forgeries that were caught, and of those that were not. */
export function forge(record) {
  const history = new History(record);
  const calmRecord = record.filter(({ kind }) => !['fault', 'election', 'freeze'].includes(kind));
  // Purchases are most of a record, so a rule that ignores them is tried faster without.
  const ofPurchases = new Set(history.purchases.flatMap(({ requests, calls }) => [...requests, ...calls]));
  const shortRecord = record.filter((event) => !ofPurchases.has(event));
  const genuine = new Map();
  const verdicts = { caught: [], missed: [] };
  const forgeries = {
    ...FORGERIES,
    ...(history.all('features').length > 0 && FEATURE_FORGERIES),
    ...(history.all('bookings').length > 0 && BOOKING_FORGERIES),
  };
  for (const [name, [promise, rule, doctor, { needs, calm, withoutPurchases, says = '' } = {}]] of Object.entries(forgeries)) {
    if (needs && history.all(needs).length === 0) continue;
    const basis = calm ? calmRecord : withoutPurchases ? shortRecord : record;
    const key = `${rule.name} ${calm} ${withoutPurchases}`;
    if (!genuine.has(key)) genuine.set(key, judge(basis, [rule]));
    const count = (complaints) => complaints.filter(([broken, evidence]) => broken === promise && evidence.includes(says)).length;
    try {
      const isCaught = count(judge(doctor(basis, history), [rule])) > count(genuine.get(key));
      verdicts[isCaught ? 'caught' : 'missed'].push(name);
    } catch (error) {
      verdicts.missed.push(`${name} (the record has nothing to make it from: ${error.message})`);
    }
  }
  return verdicts;
}
