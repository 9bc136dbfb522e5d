// A cluster as an operator has it: the command, cluster.json, signals, folders and a firewall.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import { fileURLToPath } from 'node:url';
import { now, range, until } from './basics.mjs';
import { RemoteCluster, run } from './remote.mjs';

const ROOT = process.env.FERMATA_HOME ?? fileURLToPath(new URL('../../..', import.meta.url));
const MARKS = '/dev/shm/fermata-root';

export const fermata = (...words) => run(`${ROOT}/fermata`, words.map(String), { cwd: ROOT });

/** The files in shared memory that belong to a node. One of them names its data folder. */
function marksOf({ data }) {
  const owners = fs.readdirSync(MARKS).filter((name) => name.endsWith('.owner')).map((name) => `${MARKS}/${name}`);
  const own = owners.filter((file) => fs.readFileSync(file, 'utf8').trim().endsWith(data));
  if (own.length === 0) throw new Error(`${MARKS} has no marks of ${data}`);
  return own.flatMap((file) => [file, file.replace(/\.owner$/, '')]);
}

export const hostOf = (node) => node.peer.split(':')[0];

export function isAlive(node) {
  try {
    // A killed process has let go of its files and ports once only its first thread is left.
    const status = fs.readFileSync(`/proc/${node.pid}/status`, 'utf8');
    return !(/^State:\s+Z/m.test(status) && /^Threads:\s+1$/m.test(status));
  } catch {
    return false;
  }
}

export class Cluster extends RemoteCluster {
  /** `home` has the build that founds it. */
  constructor(dir, home = ROOT) {
    super([], `${home}/fermata`, `${home}/examples/tidewell/target/tidewell.jar`);
    this.dir = dir;
    this.newCommand = `${ROOT}/fermata`;
  }

  async up(nodes, replicas, nodeFlags = [], shards = 8, jvmFlags = []) {
    const hosts = range(nodes).map((index) => `127.0.1.${index + 1}`);
    const shape = ['--nodes', nodes, '--replicas', replicas, '--shards', shards];
    // Thirteen JVMs that keep being restarted would otherwise spend most of the machine on compiling.
    const flags = [...['-XX:TieredStopAtLevel=1', ...jvmFlags].map((flag) => `--jvm-flag=${flag}`), ...nodeFlags.map((flag) => `--node-flag=${flag}`)];
    await run(this.command, ['up', '--dir', this.dir, ...shape, '--port', 28000, '--hosts', hosts, ...flags].map(String));
    this.replicas = replicas;
    this.upAt = now();
    this.reload();
  }

  reload() {
    this.nodes = JSON.parse(fs.readFileSync(`${this.dir}/cluster.json`)).nodes;
  }

  down = () => fermata('down', '--dir', this.dir);

  signal(nodes, name) {
    nodes.filter(isAlive).forEach((node) => process.kill(node.pid, name));
  }

  async kill(nodes) {
    this.signal(nodes, 'SIGKILL');
    await until(now() + 30_000, () => !nodes.some(isAlive));
  }

  async stop(node) {
    this.signal([node], 'SIGTERM');
    if (!(await until(now() + 60_000, () => !isAlive(node)))) throw new Error(`${node.id} ignored SIGTERM`);
  }

  eraseMarks = (node) => marksOf(node).forEach((file) => fs.rmSync(file));

  reboot(node) {
    this.eraseMarks(node);
    this.start([node]);
  }

  /** Keeps a stopped node's disk and marks, and leaves it neither. */
  async putAside(node) {
    await run('rm', ['-rf', `${node.data}.aside`]);
    fs.renameSync(node.data, `${node.data}.aside`);
    node.marksAside = marksOf(node).map((file) => [file, fs.readFileSync(file)]);
    this.eraseMarks(node);
  }

  async bringBack(node) {
    await this.wipeDisk(node);
    fs.renameSync(`${node.data}.aside`, node.data);
    node.marksAside.forEach(([file, bytes]) => fs.writeFileSync(file, bytes));
  }

  /** A blank node with the same id at another address. */
  twinOf(node) {
    const host = '127.0.1.99';
    const changed = { [hostOf(node)]: host, [node.data]: `${node.data}.twin`, [node.log]: `${node.data}.twin.log` };
    const command = node.command.map((word) => changed[word] ?? word);
    return { id: node.id, http: node.http.replace(hostOf(node), host), log: changed[node.log], command };
  }

  /** A node's command, with the classes of the build under test. */
  upgraded({ command }) {
    const classes = `${ROOT}/lib/*:${ROOT}/cli/target/fermata.jar:${ROOT}/cli/target/lib/*`;
    return command.with(command.indexOf('-cp') + 1, classes);
  }

  /** It is null for a command that is still running after `timeout`. */
  async exitCodeOf([program, ...words], timeout = 30_000) {
    const [code] = await once(spawn(program, words, { stdio: 'ignore', timeout, killSignal: 'SIGKILL' }), 'exit');
    return code;
  }

  start(nodes) {
    for (const node of nodes) {
      const log = fs.openSync(node.log, 'a');
      node.pid = spawn(node.command[0], node.command.slice(1), { stdio: ['ignore', log, log] }).pid;
      fs.closeSync(log);
    }
  }

  async copyDisk(node) {
    await run('rm', ['-rf', `${node.data}.old`]);
    await run('cp', ['-a', node.data, `${node.data}.old`]);
  }

  wipeDisk = (node) => run('rm', ['-rf', node.data]);

  async rollBackDisk(node) {
    await this.wipeDisk(node);
    await run('cp', ['-a', `${node.data}.old`, node.data]);
  }

  /** Drops whatever a node of `from` sends to one of `to`, or a share of it. */
  drop(from, to, percent) {
    const share = percent ? `numgen random mod 100 < ${percent}` : '';
    const rule = `ip saddr { ${from.map(hostOf)} } ip daddr { ${to.map(hostOf)} } ${share} drop`;
    return run('nft', [`table ip audit { chain cut { type filter hook input priority 0; ${rule}; }; }`]);
  }

  async cutOff(nodes) {
    const others = this.nodes.filter((node) => !nodes.includes(node));
    await Promise.all([this.drop(nodes, others), this.drop(others, nodes)]);
  }

  heal = () => run('nft', ['delete table ip audit']);
}
