/** The parts of a query, a take or a list that let more match if they are left out. */
const NARROWING = ["key", "match", "where"];
const NOT_NARROWING = ["order", "limit"];

/** Throws a `TypeError` for a missing value in a query or a take, which would then match more than was meant. */
export function checkPattern(pattern: object): void {
  for (const [part, value] of Object.entries(pattern) as [string, unknown][]) {
    if (!NARROWING.includes(part)) continue;
    requireValue(value, part);
    requireDefined(value, part);
    if (part === "where") checkTests(value as Record<string, unknown>);
  }
}

/** The parameters of a list. Throws a `TypeError` for a missing value. */
export function listParameters(filter: { labels?: Record<string, string> }): Record<string, string> {
  for (const [name, value] of Object.entries(filter)) {
    if (!NOT_NARROWING.includes(name)) requireValue(value, name);
  }
  const { labels = {}, ...others } = filter;
  const named = Object.entries(labels).map(([name, value]) => [`label.${name}`, value] as const);
  named.forEach(([name, value]) => requireValue(value, name));
  return { ...others, ...Object.fromEntries(named) };
}

/** Encodes one segment of a path. Without the check, all missing ids would be the one id "undefined". */
export function segment(text: string): string {
  if (text === undefined || typeof text === "object" || Number.isNaN(text)) {
    throw new TypeError(`An id or a name must be a string, not ${String(text)}.`);
  }
  return encodeURIComponent(text);
}

/** Only `equal` can ask for null. */
function checkTests(where: Record<string, unknown>): void {
  for (const [field, tests] of Object.entries(where)) {
    requireValue(tests, `where.${field}`);
    for (const [test, bound] of Object.entries(tests as object) as [string, unknown][]) {
      if (test !== "equal") [bound].flat().forEach((it) => requireValue(it, `where.${field}.${test}`));
    }
  }
}

function requireDefined(value: unknown, path: string): void {
  if (value === undefined) requireValue(value, path);
  if (typeof value !== "object" || value === null) return;
  for (const [name, part] of Object.entries(value)) requireDefined(part, `${path}.${name}`);
}

function requireValue(value: unknown, path: string): void {
  if (value === undefined || value === null) {
    throw new TypeError(`${path} is ${String(value)}, which would match everything. Leave it out if you mean that.`);
  }
}
