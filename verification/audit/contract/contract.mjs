// The contract, sentence by sentence, on a quiet cluster of three nodes.
import { serve } from '../rig/door.mjs';
import { BAD_INPUT } from './bad-input.mjs';
import { Desk } from './desk.mjs';
import { DISTURBING, OBSERVING } from './operation.mjs';
import { SPACE } from './space.mjs';
import { TIDEWELL } from './tidewell.mjs';

export async function checkContract(cluster) {
  const calls = [];
  await cluster.up(3, 3);
  const { http } = await serve((call, means) => calls.push({ ...call, ...means }));
  await cluster.deploy(http);

  const complaints = [];
  const attempt = ([name, check]) =>
    check(new Desk(cluster, calls)).catch(({ message }) => {
      complaints.push(['contract', `${name}: ${message.replace(/\s+/g, ' ').slice(0, 3000)}`]);
    });
  const together = Object.entries({ ...SPACE, ...TIDEWELL, ...BAD_INPUT, ...OBSERVING });
  const alone = Object.entries(DISTURBING);
  await Promise.all(together.map(attempt));
  for (const check of alone) await attempt(check);
  return { complaints, coverage: { contract: { checks: together.length + alone.length } }, notes: [] };
}
