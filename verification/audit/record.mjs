// Puts load on a cluster that somebody else runs and breaks, and writes the record. See README.md.
import { parseArgs } from 'node:util';
import { trial } from './load/trial.mjs';
import { watchRecovery } from './load/watch.mjs';
import { now, sleep } from './rig/basics.mjs';
import { writeLines } from './rig/lines.mjs';
import { RemoteCluster } from './rig/remote.mjs';

const USAGE =
  'node record.mjs --nodes ID=URL,… --listen HOST:PORT --fermata COMMAND --jar TIDEWELL ' +
  '--seed N --rush PER_SECOND --seconds N --shards N --out FILE.jsonl';
// For the last purchases to end, and for every outcome to be asked for again.
const CLOSING_MILLIS = 180_000;

const flags = USAGE.match(/(?<=--)[\w-]+/g);
const { values } = parseArgs({ options: Object.fromEntries(flags.map((flag) => [flag, { type: 'string' }])) });
if (!flags.every((flag) => values[flag])) {
  console.error(`Every flag is needed: ${USAGE}`);
  process.exit(2);
}

const nodes = values.nodes.split(',').map((pair) => pair.split('=')).map(([id, http]) => ({ id, http }));
const cluster = new RemoteCluster(nodes, values.fermata, values.jar);
cluster.newCommand = process.env.FERMATA_HOME && `${process.env.FERMATA_HOME}/fermata`;
const [host, port] = values.listen.split(':');
const lastPurchase = now() + 1000 * values.seconds;

const lines = await trial(cluster, {
  seed: Number(values.seed),
  rush: Number(values.rush),
  door: { host, port: Number(port) },
  deadline: lastPurchase + CLOSING_MILLIS,
  withFeatures: true,
  disturb({ record, workload: { client } }) {
    const reshard = () => client.insist({ op: 'reshard' }, 'PUT', '/v1/admin/shards', { shards: Number(values.shards) });
    process.on('SIGUSR2', reshard);
    watchRecovery(cluster, record);
    console.log('The load is on: the faults may begin.');
    return sleep(lastPurchase - now());
  },
});
writeLines(values.out, lines);
console.log(`${lines.length} events are in ${values.out}.`);
process.exit(0);
