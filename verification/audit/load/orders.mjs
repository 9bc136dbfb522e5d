// What the clients ask for: purchases with a script for their services, transactions, and queries.
import { range } from '../rig/basics.mjs';

const names = (prefix, count) => range(count).map((index) => `${prefix}${index}`);
const ITEMS = names('i', 40);
const BUYERS = names('b', 30);
export const ACCOUNTS = names('a', 12);
// These are topped up a little at a time, so purchases race for their last units and cents.
const SCARCE_ITEMS = ['i1', 'i4', 'i9'];
const POOR_BUYERS = ['b2', 'b7'];

export const KEYS = [...ITEMS, ...BUYERS, ...ACCOUNTS];
export const CHANNELS = ['stock', 'escrow', 'reservations', 'orders', 'coins', 'receipts'];
/** A timeout that no run reaches. */
export const FOREVER = 3_600_000;

export const put = (channel, key, count, tuple = {}) => ({ channel, key, tuple, count });
export const take = (channel, key, count, match = {}) => ({ channel, key, match, count });

export const OPENING = {
  put: [
    ...ITEMS.map((item) => put('stock', item, SCARCE_ITEMS.includes(item) ? 20 : 100_000)),
    ...BUYERS.map((buyer) => put('escrow', buyer, POOR_BUYERS.includes(buyer) ? 3000 : 1e10)),
    ...ACCOUNTS.map((account) => put('coins', account, 30)),
  ],
};

export function purchase(dice) {
  const items = new Set(range(dice.between(1, 3)).map(() => dice.skewed(ITEMS)));
  const suppliers = names('s', dice.between(2, 5)).map((name) => ({ name, keyed: dice.chance(0.5) }));
  const input = {
    buyer: dice.skewed(BUYERS),
    lines: [...items].map((item) => ({ item, quantity: dice.between(1, 3), price: dice.between(100, 900) })),
    suppliers,
    minQuotes: dice.between(1, 2),
    quoteTimeoutMs: dice.chance(0.15) ? 1500 : FOREVER,
    approvalTimeoutMs: dice.chance(0.06) ? 2000 : FOREVER,
  };
  if (dice.chance(0.25)) input.firstQuotes = dice.between(input.minQuotes, suppliers.length);
  if (dice.chance(0.2)) Object.assign(input, { rounds: dice.pick([12, 40, 62]), reportEvery: dice.pick([4, 10, 20]) });

  const script = {
    credit: behaviour(dice, input.approvalTimeoutMs, 0.3, { ok: dice.chance(0.97) }),
    approver: behaviour(dice, input.approvalTimeoutMs, 0, { approved: dice.chance(0.96) }),
  };
  for (const { name } of suppliers) {
    script[name] = behaviour(dice, input.quoteTimeoutMs, 1, { amount: 100 * dice.between(5, 10), terms: 'net 30' });
  }
  for (let round = input.reportEvery; round <= input.rounds; round += input.reportEvery) {
    script[`report-${round}`] = behaviour(dice, FOREVER, 0, {}, 0.02);
  }
  return { input, script };
}

function behaviour(dice, timeout, failures, says, slowShare = 0.15) {
  const manner = dice.weighted({
    direct: 40,
    later: 35,
    overtake: 12,
    'hang-up': 5,
    fail: 4 * failures,
    'fail-later': 3 * failures,
    silent: timeout === FOREVER ? 0 : 25,
  });
  // The slow ones keep purchases alive across faults.
  const slowest = manner === 'direct' ? 1500 : 9000;
  return { manner, says, delay: dice.between(0, dice.chance(slowShare) ? slowest : 200) };
}

/** Each leaves a receipt of its own, so that no two commits can cancel out unseen. */
export function transaction(dice, id, recentReceipts) {
  const receipt = put('receipts', dice.pick(ACCOUNTS), 1, { id });
  const coins = dice.between(1, 25);
  const earlier = dice.pick(recentReceipts);
  recentReceipts.push(receipt);
  if (recentReceipts.length > 10) recentReceipts.shift();

  if (dice.chance(0.2)) {
    const topUps = [put('stock', dice.pick(SCARCE_ITEMS), 2), put('escrow', dice.pick(POOR_BUYERS), 150)];
    return { put: [receipt, ...topUps] };
  }
  if (earlier && dice.chance(0.3)) {
    return { take: [take('receipts', earlier.key, 1, earlier.tuple)], put: [receipt] };
  }
  const [from, to] = dice.shuffled(ACCOUNTS);
  return { take: [take('coins', from, coins)], put: [put('coins', to, coins), receipt] };
}

export function query(dice, recentOrder) {
  const buyer = dice.pick(BUYERS);
  const item = dice.pick(ITEMS);
  const at = (channel, key, match) => ({ channel, key, match });
  const match = { order: recentOrder };
  return dice.pick([
    { limit: 1000, queries: [at('stock'), at('escrow'), at('coins')] },
    { limit: 17, queries: [at('stock'), at('coins'), at('escrow')] },
    { limit: 60, queries: [at('orders', buyer), at('escrow', buyer), at('reservations', item), at('stock', item)] },
    { limit: 1000, queries: [at('orders', undefined, match), at('reservations', undefined, match)] },
    { limit: 1000, queries: [at('receipts', dice.pick(ACCOUNTS))] },
    { limit: 1000, queries: [at('stock', dice.skewed(ITEMS))] },
    { limit: 1000, queries: [at('coins', dice.pick(ACCOUNTS))] },
  ]);
}
