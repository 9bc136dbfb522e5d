// One part of the audit, on a cluster of its own: node part.mjs NAME DIR SEED DEADLINE. It writes DIR/NAME.json.
import fs from 'node:fs';
import { checkContract } from './contract/contract.mjs';
import { verdictOn } from './judge/verdict.mjs';
import { trial } from './load/trial.mjs';
import { Cluster } from './rig/cluster.mjs';

const [name, dir, seed, deadline] = process.argv.slice(2);
const cluster = new Cluster(`${dir}/${name}`);

async function underFaults(nodes, replicas) {
  await cluster.up(nodes, replicas);
  const lines = await trial(cluster, Number(seed), Number(deadline));
  await cluster.kill(cluster.nodes);
  fs.writeFileSync(`${dir}/${name}.jsonl`, lines.join('\n'));
  return verdictOn(lines);
}

const PARTS = {
  '3-replicas': () => underFaults(5, 3),
  '5-replicas': () => underFaults(5, 5),
  '3-nodes': () => underFaults(3, 3),
  contract: () => checkContract(cluster),
};

fs.writeFileSync(`${dir}/${name}.json`, JSON.stringify(await PARTS[name](), null, 1));
process.exit(0);
