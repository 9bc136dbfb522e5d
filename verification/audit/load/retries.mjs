// Purchases with `attempts`, whose services refuse a few times before they answer.
import { range } from '../rig/basics.mjs';
import { FOREVER, purchase } from './orders.mjs';

/** What a service does with the first sends of a call. A refusal without a status is a broken connection. */
export function refusals(dice, most) {
  return range(dice.between(0, most)).map(() => {
    if (dice.chance(0.1)) return {};
    const status = dice.pick([408, 429, 500, 502, 503]);
    return dice.chance(0.5) ? { status, retryAfter: dice.pick([1, 2, 4, 8]) } : { status };
  });
}

export function retriedPurchase(dice) {
  const { input, script } = purchase(dice);
  Object.assign(input, { attempts: dice.between(2, 4), quoteTimeoutMs: FOREVER, approvalTimeoutMs: FOREVER });
  for (const behaviour of Object.values(script)) {
    // These two manners assume that no status is retried, and that there is a timeout.
    if (['fail', 'silent'].includes(behaviour.manner)) behaviour.manner = 'direct';
  }
  for (const { name } of input.suppliers) script[name].refusals = refusals(dice, input.attempts);
  script.credit.refusals = refusals(dice, dice.chance(0.2) ? input.attempts : 1);
  return { input, script };
}
