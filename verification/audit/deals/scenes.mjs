// Changing prices, reservations, ordered reads, a ramp, pulled calls and hot counters, all at once.
// They go on through faults, a flood, a promotion or an upgrade, and each is judged afterwards as one history.
import assert from 'node:assert/strict';
import fs from 'node:fs';
import path from 'node:path';
import { Counters } from '../busy/counters.mjs';
import { Leases } from '../busy/leases.mjs';
import { FAULTS, judge, victimOf } from '../busy/scenes.mjs';
import { sleep } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';
import { compile } from '../rig/programs.mjs';
import { run } from '../rig/remote.mjs';
import { putOf, within } from '../scenes/stage.mjs';
import { Approvals } from './approvals.mjs';
import { Bids } from './bids.mjs';
import { Flood } from './flood.mjs';
import { Holdings } from './holdings.mjs';
import { Ramps } from './ramps.mjs';

/** Founds a cluster, and returns the loads for it. */
async function found(stage) {
  const { cluster } = stage;
  const [jars] = await Promise.all([Promise.all([['Busy'], ['Deals', 0], ['Deals', 1]].map((program) => compile(cluster.command, ...program))), cluster.up(3, 3, [], 4)]);
  const hashes = [];
  for (const [index, query] of ['service=mill=pull', `service=desk=${stage.service}`, 'ramp=50'].entries()) {
    const { status, answer } = await exchange(cluster.nodes[0].http, 'POST', `/v1/admin/programs?${query}`, jars[index], { headers: { 'content-type': 'application/java-archive' }, timeout: 90_000 });
    assert.equal(status, 200, JSON.stringify(answer));
    hashes.push(answer.hash);
  }
  await stage.untilReady();
  return [Approvals, Holdings, Bids, Ramps, Leases, Counters].map((Load) => new Load(stage, hashes.slice(1)));
}

/** Keeps what the cluster says about the workflows that still run, and a copy of its disks. */
async function keepEvidence(stage) {
  const { dir, nodes } = stage.cluster;
  const { workflows } = await stage.ask('GET', '/v1/workflows?state=running');
  stage.note(`still running: ${workflows.map(({ id }) => id)}`);
  for (const { id } of workflows) fs.writeFileSync(`${dir}/${id}.json`, JSON.stringify(await stage.ask('GET', `/v1/inspections/${id}`), null, 1));
  await stage.kill(...nodes);
  for (const { data } of nodes) await run('cp', ['-a', data, `${data}.kept`]);
}

async function during(stage, loads, disturb) {
  let isBusy = true;
  const running = Promise.all(loads.map((load) => load.run(() => isBusy)));
  await sleep(6000);
  await disturb();
  await sleep(4000);
  isBusy = false;
  const hasEnded = await stage.inTime(60, running);
  if (!hasEnded) await keepEvidence(stage);
  assert.ok(hasEnded, 'R6: requests have no outcome a minute after the repair');
  for (const load of loads) stage.note(await load.finish());
  stage.expectNoCrash();
  await stage.expectNoHolds();
  loads.forEach((load) => judge(stage, load));
}

async function inflict(stage, ...names) {
  for (const name of stage.choices.shuffled(names)) {
    await FAULTS[name](stage, await victimOf(stage));
    await stage.untilReady();
    await sleep(stage.choices.between(3000, 5000));
  }
}

export const DEALS = {
  async 'D1 to D5, E1 to E3, Q6, Q7, M6 to M8: every kind of fault'(stage) {
    await during(stage, await found(stage), () => inflict(stage, 'kill', 'stop', 'old', 'empty', 'all', 'freeze', 'cut', 'deaf', 'blinks', 'reshard'));
  },
};

export const OVERLOAD = {
  async 'R4, R19, R28: a flood with a kill, a pause and a cut, beside approvals and pulled calls'(stage) {
    const loads = (await found(stage)).filter((load) => load instanceof Approvals || load instanceof Leases);
    const flood = new Flood(stage);
    await during(stage, loads, async () => {
      let isFlooding = true;
      const flooding = flood.run(() => isFlooding);
      for (const name of ['freeze', 'cut', 'kill']) await sleep(12_000).then(async () => FAULTS[name](stage, await victimOf(stage)));
      await sleep(12_000);
      isFlooding = false;
      await flooding;
      await stage.untilReady();
      stage.note(await flood.finish());
    });
    judge(stage, flood);
  },
};

/** The clients move to the promoted cluster as soon as the command returns, and repeat there what had no answer. */
const promoted = (faults, lose) => async (stage) => {
  const { cluster } = stage;
  const loads = await found(stage);
  const [old, archive] = [cluster.nodes, `${cluster.dir}-archive`];
  fs.mkdirSync(archive);
  await fermata('archive', `file:${archive}`, '--standby', '--cluster', old[0].http);
  await during(stage, loads, async () => {
    await inflict(stage, ...faults);
    await lose(stage, old);
    cluster.dir += '-promoted';
    stage.note((await fermata('promote', `file:${archive}`, '--dir', cluster.dir, '--port', 28000)).stdout.replace(/\s+/g, ' '));
    cluster.reload();
    for (const node of old) {
      const requests = [['PUT', `/v1/transactions/late-${node.id}`, { put: [putOf('late', 'a')] }], ['POST', '/v1/reads', { queries: [{ channel: 'budgets' }] }], ['GET', '/v1/workflows/a0']];
      const responses = await Promise.all(requests.map((request) => stage.send(node, ...request)));
      stage.expect(responses.every(({ status }) => status !== 200), `A8: the old ${node.id} still answers: ${responses.map(({ status }) => status)}`);
    }
    await inflict(stage, 'kill');
  }).finally(() => cluster.kill(old));
};

export const STANDBY = {
  'A7: all nodes are lost under load, and the standby is promoted': promoted(['kill', 'freeze', 'cut', 'empty'], (stage, old) => stage.kill(...old)),
  'A7, A8: the standby is promoted while the old cluster is under load': promoted(['blinks', 'stop', 'old'], () => {}),
};

/** The classes in which the next release differs. They come from the fixture of the product's own tests, so this needs a checkout. */
async function nextRelease({ command, dir }) {
  const [home, folder] = [path.dirname(command), `${dir}-next`];
  const making = `dev.fermata.verification.driver.NextRelease.build(Path.of("${home}"), Path.of("${folder}"))`;
  fs.mkdirSync(folder);
  fs.writeFileSync(`${folder}/Make.java`, `void main() throws Exception { ${making}; }`);
  const jdk = (await run(command, ['jdk'])).stdout.trim();
  await run(`${jdk}/bin/java`, ['-cp', `${home}/cli/target/fermata.jar:${home}/cli/target/lib/*`, `${folder}/Make.java`]);
  return `${folder}/classes`;
}

export const NEXT_RELEASE = {
  async 'O14, O15: a node tries the next release and goes back, and then all are upgraded among faults'(stage) {
    const [loads, classes] = await Promise.all([found(stage), nextRelease(stage.cluster)]);
    const [first, second, third] = stage.cluster.nodes;
    const { format } = await stage.layout();
    const becomes = async (node, state) => {
      const isSo = await within(90, async () => (await exchange(node.http, 'GET', `/health/${state}`)).status === 200);
      assert.ok(isSo, `O14: ${node.id} is not ${state}: ${JSON.stringify((await exchange(node.http, 'GET', `/health/${state}`)).answer)}`);
    };
    const restart = async (node, isNext, state) => {
      const at = node.command.indexOf('-cp') + 1;
      await stage.stop(node);
      node.command[at] = (isNext ? `${classes}:` : '') + node.command[at].replace(`${classes}:`, '');
      stage.revive(node);
      await becomes(node, state);
    };
    const serveWithout = async (node) => {
      await stage.kill(node);
      stage.expect(await stage.serves(30), `O14: the mixed cluster does not serve without ${node.id}`);
      stage.revive(node);
      await becomes(node, 'ready');
    };
    await during(stage, loads, async () => {
      await restart(first, true, 'ready');
      await restart(first, false, 'ready');
      await restart(first, true, 'settled');
      await serveWithout(second);
      await FAULTS.cut(stage, third);
      await restart(second, true, 'settled');
      await serveWithout(first);
      await FAULTS.freeze(stage, second);
      await restart(third, true, 'ready');
      stage.expect(await within(60, async () => (await stage.layout()).format === format + 1), 'O14: the upgrade does not end');
      await inflict(stage, 'all');
    });
  },
};
