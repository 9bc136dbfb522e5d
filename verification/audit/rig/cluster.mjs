// A cluster as an operator has it: the command, cluster.json, signals, folders and a firewall.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import { fileURLToPath } from 'node:url';
import { now, range, until } from './basics.mjs';
import { RemoteCluster, run } from './remote.mjs';

const ROOT = fileURLToPath(new URL('../../..', import.meta.url));

export const fermata = (...words) => run(`${ROOT}fermata`, words.map(String), { cwd: ROOT });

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
  constructor(dir) {
    super([], `${ROOT}fermata`, `${ROOT}examples/tidewell/target/tidewell.jar`);
    this.dir = dir;
  }

  async up(nodes, replicas) {
    const hosts = range(nodes).map((index) => `127.0.1.${index + 1}`);
    const shape = ['--nodes', nodes, '--replicas', replicas, '--shards', 8];
    // Thirteen JVMs that keep being restarted would otherwise spend most of the machine on compiling.
    const flag = '--jvm-flag=-XX:TieredStopAtLevel=1';
    await fermata('up', '--dir', this.dir, ...shape, '--port', 28000, '--hosts', hosts, flag);
    this.replicas = replicas;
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

  /** Drops whatever a node of `from` sends to one of `to`. */
  drop(from, to) {
    const rule = `ip saddr { ${from.map(hostOf)} } ip daddr { ${to.map(hostOf)} } drop`;
    return run('nft', [`table ip audit { chain cut { type filter hook input priority 0; ${rule}; }; }`]);
  }

  async cutOff(nodes) {
    const others = this.nodes.filter((node) => !nodes.includes(node));
    await Promise.all([this.drop(nodes, others), this.drop(others, nodes)]);
  }

  heal = () => run('nft', ['delete table ip audit']);
}
