// What belongs to a node's machine: a wall clock that can jump, and a disk that can lose power.
import fs from 'node:fs';
import { fileURLToPath } from 'node:url';
import { run } from './remote.mjs';

/** Gives a stopped node a wall clock of its own. */
export async function fitClock(node) {
  await run('cc', ['-shared', '-fPIC', '-o', `${node.data}.clock.so`, fileURLToPath(new URL('clock.c', import.meta.url))]);
  fs.writeFileSync(`${node.data}.clock`, Buffer.alloc(8));
  node.command = ['env', `LD_PRELOAD=${node.data}.clock.so`, `CLOCK_OFFSET=${node.data}.clock`, ...node.command];
}

export function setClock(node, secondsAhead) {
  fs.writeFileSync(`${node.data}.clock`, new BigInt64Array([BigInt(secondsAhead)]), { flag: 'r+' });
}

const imageOf = (node) => `/dev/shm/${node.id}.image`;

// With these options ext4 writes nothing early of its own accord.
const mount = (node) => run('mount', ['-o', 'loop,commit=3600,noauto_da_alloc,discard', imageOf(node), node.data]);

/** Moves a stopped node's data onto an image. It needs root. */
export async function fitDisk(node) {
  await run('truncate', ['-s', '4G', imageOf(node)]);
  await run('mkfs.ext4', ['-q', '-b4096', '-m0', '-E', 'lazy_itable_init=0,lazy_journal_init=0', imageOf(node)]);
  fs.renameSync(node.data, `${node.data}.aside`);
  fs.mkdirSync(node.data);
  await mount(node);
  await run('cp', ['-a', `${node.data}.aside/.`, node.data]);
  // Direct I/O would reach the image with no sync. A folder in the place of its probe makes a node do without.
  fs.mkdirSync(`${node.data}/log/probe/blocked`, { recursive: true });
  await run('sync', ['-f', node.data]);
}

/** Drops all that a killed node had not synced. Returns whether a write of its own, made just before, was dropped too. */
export async function losePower(node) {
  const device = (await run('findmnt', ['-no', 'SOURCE', node.data])).stdout.trim().replace('/dev/', '');
  const writes = () => fs.readFileSync(`/sys/block/${device}/stat`, 'utf8').trim().split(/\s+/).slice(4, 9).join();
  const witness = `${node.data}/lost+found/${Date.now()}`;
  fs.writeFileSync(witness, 'unsynced');
  // The copy is of one instant only if the kernel wrote nothing back meanwhile.
  for (let before; before !== writes(); ) {
    before = writes();
    await run('cp', ['--sparse=always', imageOf(node), `${imageOf(node)}.copy`]);
  }
  await run('umount', ['--lazy', node.data]);
  fs.renameSync(`${imageOf(node)}.copy`, imageOf(node));
  await mount(node);
  return !fs.existsSync(witness);
}
