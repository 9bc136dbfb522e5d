// A cluster that runs anywhere: all that can be done with its addresses and the command.
import { execFile } from 'node:child_process';
import { promisify } from 'node:util';
import { exchange } from './http.mjs';

export const run = promisify(execFile);

export class RemoteCluster {
  /** Each node is `{id, http}`. `command` is the path of `fermata`, and `jar` that of Tidewell. */
  constructor(nodes, command, jar) {
    Object.assign(this, { nodes, command, jar });
  }

  /** The suppliers and the auditor are at `base`, and the other two services at `otherBase`. */
  deploy(base, otherBase = base) {
    const bases = { supplier: base, credit: otherBase, approver: otherBase, auditor: base };
    const services = Object.entries(bases).flatMap(([name, url]) => ['--service', `${name}=${url}/${name}`]);
    return run(this.command, ['deploy', this.jar, '--cluster', this.nodes[0].http, ...services]);
  }

  async layout(node) {
    const { status, answer } = await exchange(node.http, 'GET', '/v1/cluster', undefined, { timeout: 2000 });
    return status === 200 ? answer : null;
  }

  async isReady() {
    const probe = (node) => exchange(node.http, 'GET', '/health/ready', undefined, { timeout: 2000 });
    return (await Promise.all(this.nodes.map(probe))).every(({ status }) => status === 200);
  }
}
