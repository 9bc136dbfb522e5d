// A retry comes no sooner than Retry-After. calls.mjs judges whether it may come at all, and purchases.mjs whether it had to.
import { clock, groupBy } from '../rig/basics.mjs';
import { TRANSIT_MILLIS } from './calls.mjs';

export function* retries(history) {
  for (const { workflow, refusal, repeat, isRecorded } of waits(history)) {
    const early = refusal.responded + 1000 * refusal.retryAfter - repeat.arrived;
    if (early <= 0 || history.overlaps('freeze', repeat.arrived - TRANSIT_MILLIS, repeat.arrived)) continue;
    // Retry-After may be lost with its sender, but only until the failed attempt is recorded.
    if (!isRecorded && history.isDisturbed(refusal.arrived, refusal.responded)) continue;
    const said = `Retry-After ${refusal.retryAfter} at ${clock(refusal.responded)}${isRecorded ? ', which was recorded' : ''}`;
    yield ['retries', `${workflow.id} ${refusal.slot} came ${Math.round(early)} ms too early after ${said}`];
  }
}

/** Each refusal with Retry-After, the send that followed, and whether an inspection showed the refusal in between. */
export function* waits(history) {
  for (const workflow of history.workflows) {
    const inspections = workflow.requests.filter(({ op, status }) => op === 'inspect' && status === 200);
    for (const sends of groupBy(workflow.calls, ({ slot }) => slot).values()) {
      for (const [index, refusal] of sends.entries()) {
        const repeat = sends[index + 1];
        if (!refusal.retryAfter || !repeat) continue;
        const shows = ({ key, lastError }) => key === refusal.key && lastError?.includes(`"${refusal.answer.ref}"`);
        const isRecorded = inspections.some(({ ended, answer }) => ended < repeat.arrived && answer.calls?.some(shows));
        yield { workflow, refusal, repeat, isRecorded };
      }
    }
  }
}
