// One part of the audit, on a cluster of its own: node part.mjs NAME DIR SEED DEADLINE. It writes DIR/NAME.json.
import fs from 'node:fs';
import { checkContract } from './contract/contract.mjs';
import { verdictOn } from './judge/verdict.mjs';
import { Faults } from './load/faults.mjs';
import { trial } from './load/trial.mjs';
import { Cluster } from './rig/cluster.mjs';
import { writeLines } from './rig/lines.mjs';

const RUSH_PER_SECOND = 60;

const [name, dir, seed, deadline] = process.argv.slice(2);
const cluster = new Cluster(`${dir}/${name}`);

async function underFaults(nodes, replicas, perSecond = 0) {
  await cluster.up(nodes, replicas);
  const disturb = ({ record, dice, rush, lastStart, lastEnd }) => {
    const faults = new Faults(cluster, record, dice, rush);
    return faults.inflict(perSecond > 0 ? faults.rushPlan : faults.plan, lastStart, lastEnd);
  };
  const lines = await trial(cluster, { seed: Number(seed), deadline: Number(deadline), disturb, rush: perSecond });
  await cluster.kill(cluster.nodes);
  writeLines(`${dir}/${name}.jsonl`, lines);
  return verdictOn(lines);
}

const PARTS = {
  '3-replicas': () => underFaults(5, 3),
  '5-replicas': () => underFaults(5, 5),
  '3-nodes': () => underFaults(3, 3),
  '3-rushed': () => underFaults(5, 3, RUSH_PER_SECOND),
  '5-rushed': () => underFaults(5, 5, RUSH_PER_SECOND),
  contract: () => checkContract(cluster),
};

fs.writeFileSync(`${dir}/${name}.json`, JSON.stringify(await PARTS[name](), null, 1));
process.exit(0);
