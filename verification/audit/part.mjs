// One part of the audit, on a cluster of its own: node part.mjs NAME DIR SEED DEADLINE. It writes DIR/NAME.json.
import fs from 'node:fs';
import { checkContract } from './contract/contract.mjs';
import { checkDoors } from './contract/doors.mjs';
import { checkRules } from './contract/rules.mjs';
import { verdictOn } from './judge/verdict.mjs';
import { Backups } from './load/backups.mjs';
import { Faults } from './load/faults.mjs';
import { Operations } from './load/operations.mjs';
import { trial } from './load/trial.mjs';
import { Cluster } from './rig/cluster.mjs';
import { writeLines } from './rig/lines.mjs';
import { roughVerdictOn } from './rough/judge.mjs';
import { ROUGH_PARTS, roughTrial } from './rough/parts.mjs';
import { playScenes, SCENES } from './scenes/parts.mjs';

const RUSH_PER_SECOND = 60;

const [name, dir, seed, deadline] = process.argv.slice(2);
const cluster = new Cluster(`${dir}/${name}`, ['upgrade', 'parked', 'parked-read-only', 'old-backup'].includes(name) ? process.env.OLD_FERMATA_HOME : undefined);

async function underFaults(nodes, replicas, perSecond = 0, options = {}) {
  await cluster.up(nodes, replicas);
  const disturb = ({ record, dice, rush, lastStart, lastEnd }) => {
    const faults = new Faults(cluster, record, dice, rush);
    return faults.inflict(perSecond > 0 ? faults.rushPlan : faults.plan, lastStart, lastEnd);
  };
  return recordAndJudge({ disturb, rush: perSecond, ...options });
}

/** `planOf` may work on the cluster before it returns the faults. */
async function underOperations(nodes, replicas, planOf, backups) {
  await cluster.up(nodes, replicas);
  const disturb = async ({ record, dice, workload, lastStart, lastEnd }) => {
    const operations = new Operations(cluster, record, dice, workload);
    await operations.inflict(await planOf(operations), lastStart, lastEnd);
  };
  return recordAndJudge({ disturb, withFeatures: true }, backups);
}

const only = (plan, ...names) => Object.fromEntries(names.map((name) => [name, plan[name]]));

async function recordAndJudge(options, backups) {
  const lines = await trial(cluster, { seed: Number(seed), deadline: Number(deadline), ...options });
  await cluster.kill(cluster.nodes);
  if (backups) {
    const ids = new Set(lines.map((line) => JSON.parse(line).id).filter(Boolean));
    lines.push(...(await backups.restoreAll(ids)).map((event) => JSON.stringify(event)));
  }
  writeLines(`${dir}/${name}.jsonl`, lines);
  return verdictOn(lines);
}

async function underRoughLoad() {
  const lines = await roughTrial(name, cluster, Number(seed), Number(deadline));
  await cluster.kill(cluster.nodes);
  writeLines(`${dir}/${name}.jsonl`, lines);
  return roughVerdictOn(lines);
}

const PARTS = {
  ...Object.fromEntries(ROUGH_PARTS.map((part) => [part, underRoughLoad])),
  ...Object.fromEntries(Object.keys(SCENES).map((part) => [part, () => playScenes(part, dir, Number(seed), Number(deadline))])),
  '3-replicas': () => underFaults(5, 3),
  '5-replicas': () => underFaults(5, 5),
  '3-nodes': () => underFaults(3, 3),
  '3-rushed': () => underFaults(5, 3, RUSH_PER_SECOND),
  '5-rushed': () => underFaults(5, 5, RUSH_PER_SECOND),
  '3-booked': () => underFaults(5, 3, RUSH_PER_SECOND, { withBookings: true }),
  '5-booked': () => underFaults(5, 5, RUSH_PER_SECOND, { withBookings: true }),
  '3-operated': () => underOperations(5, 3, ({ resharding, machines, plan }) => ({ ...resharding, ...machines, ...plan })),
  '5-operated': () => underOperations(5, 5, ({ resharding, machines, plan }) => ({ ...resharding, ...machines, ...plan })),
  reboots: () =>
    underOperations(3, 3, ({ resharding, reboots, machines, plan }) => ({ ...resharding, ...only(plan, 'cut off the sequencer'), ...reboots, ...machines })),
  upgrade: () =>
    underOperations(3, 3, async (operations) => {
      await operations.upgrade();
      await operations.restartInTurn(2);
      return { ...operations.resharding, ...only(operations.plan, 'cut off the sequencer', 'freeze a minority', 'old-disk trap', 'kill all') };
    }),
  rolling: () =>
    underOperations(3, 3, async (operations) => {
      await operations.restartInTurn(3);
      return { ...operations.resharding, ...only(operations.plan, 'cut off the sequencer', 'freeze a minority', 'old-disk trap', 'kill all') };
    }),
  backups: () => {
    const backups = new Backups(cluster);
    const faults = ['kill a minority', 'cut off the sequencer', 'freeze a minority', 'old-disk trap', 'wipe a minority', 'kill all'];
    const planOf = (operations) => ({ ...operations.resharding, ...backups.during(only(operations.plan, ...faults), operations) });
    return underOperations(5, 3, planOf, backups);
  },
  rules: () => checkRules(cluster),
  doors: () => checkDoors(cluster),
  contract: () => checkContract(cluster),
};

fs.writeFileSync(`${dir}/${name}.json`, JSON.stringify(await PARTS[name](), null, 1));
process.exit(0);
