// What runs beside a cluster: the Java client and the PostgreSQL mirror.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import http from 'node:http';
import path from 'node:path';
import { fileURLToPath } from 'node:url';
import { canonical, equal, range, sleep } from '../rig/basics.mjs';
import { hostOf } from '../rig/cluster.mjs';
import { run } from '../rig/remote.mjs';
import { putOf, within } from './stage.mjs';

const DECOY = 'http://127.0.0.1:28500';
// PostgreSQL refuses to run as root.
const AS_USER = ['--user', '--map-user=1000', '--map-group=1000'];

export const javaOf = ({ cluster }) => cluster.nodes[0].command[0];
export const homeOf = ({ cluster }) => path.dirname(cluster.command);

/** Starts a process, with its output in a log beside the nodes'. */
export function launch({ cluster }, name, program, words) {
  const log = fs.openSync(`${cluster.dir}/${name}.log`, 'a');
  return spawn(program, words, { stdio: ['ignore', log, log] });
}

function visit(stage, ...words) {
  const source = fileURLToPath(new URL('../programs/Visitor.java', import.meta.url));
  const running = run(javaOf(stage), ['-cp', `${homeOf(stage)}/lib/*:${homeOf(stage)}/cli/target/lib/*`, source, ...words]);
  const lines = running.then(({ stdout }) => stdout.trim().split('\n'));
  const leave = () => running.child.stdin.end('\n') && lines;
  return { pid: running.child.pid, lines, leave };
}

async function nodesVisited(stage, mode) {
  const visitor = visit(stage, mode, stage.cluster.nodes[0].http);
  const seen = new Set();
  await within(12, async () => {
    const sockets = (await run('ss', ['-tnpH'])).stdout.split('\n').filter((line) => line.includes(`pid=${visitor.pid},`));
    for (const node of stage.cluster.nodes) if (sockets.some((line) => line.trim().split(/\s+/)[4].includes(hostOf(node)))) seen.add(node.id);
  });
  await visitor.leave();
  return [...seen];
}

export const CLIENTS = {
  async 'J1, J2: the Java client goes only where it may, leaves a frozen node, and names what it knows'(stage) {
    const nodes = await stage.up(3, 3);
    const urls = nodes.map((node) => node.http);
    assert.deepEqual(await nodesVisited(stage, 'listed'), [nodes[0].id]);
    assert.equal((await nodesVisited(stage, 'advertised')).length, nodes.length, 'the scene cannot see where a client goes');

    const heard = [];
    const decoy = http.createServer((request, response) => {
      heard.push(JSON.stringify(request.headers));
      response.writeHead(307, { location: urls[0] + request.url }).end();
    }).listen(new URL(DECOY).port, '127.0.0.1');
    const [outcome] = await visit(stage, 'token', DECOY).lines;
    stage.expect(!heard.join().includes('the-token'), 'J2: a token went to an http URL');
    stage.expect(outcome !== 'done', 'J2: the client followed a redirect to a URL that it was not given');
    stage.note(`a token for an http URL gave ${outcome}, after ${heard.length} requests`);
    stage.expect((await visit(stage, 'unknown', DECOY).lines)[0] !== 'done' && heard.length > 0, 'J2: the client followed a redirect to a URL that it was not given');
    decoy.close();

    assert.deepEqual(await visit(stage, 'errors', ...urls).lines, ['WorkflowAbortedException', 'RefusedException']);
    const visitor = visit(stage, 'frozen', ...urls);
    await sleep(8000);
    stage.freeze(nodes[1]);
    await sleep(15_000);
    stage.thaw(nodes[1]);
    const longest = Math.max(...(await visitor.leave()).map(Number));
    stage.note(`beside a frozen node the longest call took ${longest} ms`);
    stage.expect(longest < 8000, `J2: a call stayed with a frozen node for ${longest} ms`);
    stage.freeze(nodes[0], nodes[1]);
    const unknown = visit(stage, 'unknown', ...urls).lines;
    assert.ok(await stage.inTime(15, unknown), 'J1: a call outlasted its 5 s by far');
    assert.deepEqual(await unknown, ['UnknownOutcomeException']);
  },

  async 'F6: two mirrors keep one table exact through kills of a mirror, of PostgreSQL and of a node'(stage) {
    const nodes = await stage.up(3, 3);
    const { cluster, dice, choices } = stage;
    const bin = (await run('pg_config', ['--bindir'])).stdout.trim();
    const data = `${cluster.dir}/n0`;
    await run('unshare', [...AS_USER, `${bin}/initdb`, '-D', data, '-U', 'mirror', '-A', 'trust', '-E', 'UTF8']);
    const control = (...words) => new Promise((resolve) => launch(stage, 'postgres', 'unshare', [...AS_USER, `${bin}/pg_ctl`, '-D', data, '-o', '-k ""', ...words]).on('exit', resolve));
    await control('start');
    const table = async () => {
      const query = "select coalesce(json_agg(json_build_object('key', key, 'tuple', tuple::json, 'count', count)), '[]') from fermata_tuples";
      return JSON.parse((await run(`${bin}/psql`, ['-h', '127.0.0.1', '-U', 'mirror', '-At', '-c', query, 'postgres'], { maxBuffer: 1 << 28 })).stdout);
    };

    // Each commit moves one unit, so every state of the table must have them all.
    const UNITS = 100_000;
    await stage.transact({ put: [putOf('stock', 'source', {}, UNITS)] });
    let [isLoaded, commits, looks] = [true, 0, 0];
    const load = Promise.all(range(8).map(async () => {
      for (; isLoaded; await sleep(20)) {
        const [from, to] = [dice.chance(0.6) ? 'source' : `k${dice.between(0, 30)}`, `k${dice.between(0, 30)}`];
        const { state } = await stage.transact({ take: [{ channel: 'stock', key: from, match: {} }], put: [putOf('stock', to, { colour: dice.between(0, 3), text: 'é "😀"' })] });
        commits += Number(state === 'committed');
      }
    }));
    const looking = (async () => {
      for (; isLoaded; await sleep(300)) {
        const units = (await table().catch(() => [])).reduce((all, { count }) => all + count, 0);
        if (units > 0) stage.expect(++looks && units === UNITS, `F6: the table had ${units} of ${UNITS} units`);
      }
    })();
    const jar = process.env.MIRROR_JAR ?? `${homeOf(stage)}/examples/postgres-mirror/target/postgres-mirror.jar`;
    const mirror = () => launch(stage, 'mirrors', javaOf(stage), ['-jar', jar, 'stock', 'jdbc:postgresql://127.0.0.1/postgres?user=mirror', ...nodes.map((node) => node.http)]);
    const mirrors = [mirror(), mirror()];
    await stage.ask('PUT', '/v1/admin/shards', { shards: 11 });
    for (let blow = 0; blow < 12; blow++) {
      await sleep(choices.between(1500, 3500));
      const node = choices.pick(nodes);
      if (blow % 4 === 1) await control('restart', '-m', 'immediate');
      else if (blow % 4 === 2) await stage.kill(node).then(() => stage.revive(node));
      else if (blow % 4 === 3) mirrors[0].kill('SIGSTOP') && (await sleep(2000).then(() => mirrors[0].kill('SIGCONT')));
      else mirrors.shift().kill('SIGKILL'), mirrors.push(mirror());
    }
    await sleep(3000);
    isLoaded = false;
    await Promise.all([load, looking]);
    const sorted = (rows) => rows.map(canonical).sort();
    const rows = sorted(await stage.rows('stock'));
    stage.expect(await within(30, async () => equal(sorted(await table()), rows)), 'F6: the table differs from the cluster');
    stage.expect(looks > 0, 'the scene never saw the table');
    stage.note(`${commits} commits, ${looks} looks at the table, and ${mirrors.filter(({ exitCode }) => exitCode === null).length} of 2 mirrors ran to the end`);
    mirrors.forEach((each) => each.kill('SIGKILL'));
    await control('stop', '-m', 'immediate');
  },
};
