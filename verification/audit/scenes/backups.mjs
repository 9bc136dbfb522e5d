// Backups that are cut while workflows end without changing a tuple.
import assert from 'node:assert/strict';
import fs from 'node:fs';
import { equal, now, range, sleep } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { inPool, putOf } from './stage.mjs';

const KINDS = [['idle', 'blind'], ['idle', 'reads'], ['idle', 'abort'], ['report', 'reads']];

const outcomeOf = ({ state, position, result, reason }) => ({ state, position, result, reason });
const fails = (...words) => fermata(...words).then(() => false, ({ code }) => code === 1);

export const BACKUPS = {
  async 'O3, O4, F4: an outcome below the position of a backup stands, though it changed no tuple'(stage) {
    const nodes = await stage.up(3, 3);
    const { cluster, dice } = stage;
    const urls = nodes.map(({ http }) => http).join();
    const ended = [];
    let [isLoaded, next] = [true, 0];
    const load = Promise.all(range(150).map(async () => {
      while (isLoaded) {
        const [id, [type, mode]] = [`i${next++}`, dice.pick(KINDS)];
        await stage.start(id, type, `k${next % 32}`, mode);
        ended.push({ id, type, mode, outcome: outcomeOf(await stage.end(id)), at: now() });
      }
    }));
    const backups = [];
    for (const index of range(4)) {
      await sleep(1500);
      const [file, began] = [`${cluster.dir}/${index}.backup`, now()];
      // A node that stands still draws the cut out.
      const stalling = index % 2 === 1 && (async () => {
        for (; !backups[index]; await sleep(150)) {
          cluster.signal([nodes[1]], 'SIGSTOP');
          await sleep(150);
          cluster.signal([nodes[1]], 'SIGCONT');
        }
      })();
      const { position } = JSON.parse((await fermata('backup', file, '--json', '--cluster', urls)).stdout);
      backups.push({ file, began, position });
      await stalling;
    }
    isLoaded = false;
    await load;
    const ahead = await stage.transact({ put: [putOf('stock', 'late')] });

    const bytes = fs.readFileSync(backups[0].file);
    const spoilt = `${cluster.dir}/spoilt.backup`;
    for (const copy of [bytes.subarray(0, -1), bytes.subarray(0, bytes.length >> 1), ...[20, bytes.length >> 1, bytes.length - 9].map((at) => bytes.with(at, bytes[at] ^ 1))]) {
      fs.writeFileSync(spoilt, copy);
      stage.expect(await fails('backup', '--verify', spoilt), 'O4: a damaged backup verifies');
    }

    for (const [index, { file, began, position }] of backups.entries()) {
      await stage.kill(...cluster.nodes);
      await fermata('backup', '--verify', file);
      cluster.dir = `${cluster.dir.replace(/-restored\d$/, '')}-restored${index}`;
      await fermata('restore', file, '--dir', cluster.dir, '--port', 28000, '--last-state');
      cluster.reload();
      const owed = ended.filter(({ outcome, at }) => at < began || (outcome.position && outcome.position < position));
      assert.ok(owed.some(({ at }) => at > began), 'the scene had no workflow that ended during a backup');
      const found = await inPool(owed, 50, ({ id }) => stage.end(id).then(outcomeOf, ({ message }) => message));
      const changed = owed.map((each, place) => ({ ...each, found: found[place] })).filter(({ outcome, found }) => !equal(outcome, found));
      stage.expect(changed.length === 0, `O3, R1: ${changed.length} of ${owed.length} outcomes below ${position} changed in the restore, such as ${JSON.stringify(changed[0])}`);
      stage.note(`backup ${index}: ${owed.length} outcomes were owed, and ${changed.length} changed`);
      const { status } = await stage.send(cluster.nodes[0], 'GET', `/v1/changes?channel=stock&after=${ahead.position}`);
      stage.expect(status === 410, `F4: a reader that is ahead of a restore got ${status}`);
    }
  },
};
