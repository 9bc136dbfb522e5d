// One clock, one source of chance, and JSON equality.

/** Milliseconds since 1970, from a clock that never goes back. */
export const now = () => performance.timeOrigin + performance.now();

export const clock = (millis) => new Date(millis).toISOString().slice(11, 23);

export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/** Whether `condition` came true before the deadline. */
export async function until(deadline, condition) {
  while (!(await condition())) {
    if (now() > deadline) return false;
    await sleep(100);
  }
  return true;
}

export const range = (length) => Array.from({ length }, (_, index) => index);

export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

/** The same text for equal JSON values. */
export function canonical(value) {
  if (value === null || typeof value !== 'object') return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(canonical)}]`;
  const fields = Object.keys(value).sort();
  return `{${fields.map((field) => `"${field}":${canonical(value[field])}`)}}`;
}

export const equal = (a, b) => canonical(a) === canonical(b);

export class Dice {
  #state;

  constructor(seed) {
    this.#state = (seed % 2147483646) + 1;
  }

  fraction() {
    this.#state = (this.#state * 48271) % 2147483647;
    return this.#state / 2147483647;
  }

  chance = (probability) => this.fraction() < probability;
  between = (low, high) => low + Math.floor(this.fraction() * (high - low + 1));
  pick = (items) => items[this.between(0, items.length - 1)];
  skewed = (items) => items[Math.floor(this.fraction() ** 3 * items.length)];

  shuffled(items) {
    const rest = [...items];
    return items.map(() => rest.splice(this.between(0, rest.length - 1), 1)[0]);
  }

  /** A key of `weights`, as likely as its value says. */
  weighted(weights) {
    let rest = this.fraction() * sum(Object.values(weights));
    return Object.keys(weights).find((key) => (rest -= weights[key]) <= 0);
  }
}
