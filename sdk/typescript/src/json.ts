import { LosslessNumber, parse, stringify } from "lossless-json";

/** A decimal that no `number` can hold. `new Decimal("10.50")` is sent with exactly these digits. */
export { LosslessNumber as Decimal };

/** A node accepts no longer number, so a larger one keeps its exponent. */
const MAX_DIGITS = 400;

/**
 * A number is a `number` if that has the same digits and scale. Otherwise it is a `bigint` if it is written without a
 * fraction and is beyond 2^53, and else a `Decimal`.
 */
export function fromJson(text: string): unknown {
  return parse(text, undefined, { parseNumber, onDuplicateKey: ({ newValue }) => newValue });
}

/** Throws a `TypeError` for a value that JSON would silently turn into another. A field that is undefined is left out. */
export function toJson(value: unknown): string {
  const text = stringify(value, function (this: unknown, _, part: unknown) {
    const flaw = part === undefined && Array.isArray(this) ? "An undefined item of an array" : flawOf(part);
    if (flaw) throw new TypeError(`${flaw} has no JSON.`);
    return part;
  });
  if (text === undefined) {
    throw new TypeError(`A value of the type ${typeof value} has no JSON.`);
  }
  return text;
}

function flawOf(part: unknown): string | false {
  if (typeof part === "number") return !Number.isFinite(part) && String(part);
  if (typeof part === "function" || typeof part === "symbol") return `A ${typeof part}`;
  if (typeof part !== "object" || part === null || Array.isArray(part)) return false;
  const kind = Object.prototype.toString.call(part).slice("[object ".length, -1);
  if (kind === "Date") return Number.isNaN((part as Date).getTime()) && "An invalid Date";
  if ("toJSON" in part && typeof part.toJSON === "function") return false;
  if (kind !== "Object") return `An object of the kind ${kind}`;
  const prototype: unknown = Object.getPrototypeOf(part);
  const isPlain = prototype === null || Object.getPrototypeOf(prototype) === null;
  return !isPlain && Object.keys(part).length === 0 && "An instance without public fields";
}

function parseNumber(text: string): unknown {
  const number = Number(text);
  if (Number.isSafeInteger(number) && (String(number) === text || text === "-0.0")) return number;
  const { digits, exponent } = partsOf(text);
  if (exponent >= 0 && Math.abs(number) > Number.MAX_SAFE_INTEGER) {
    const fits = digits.replace("-", "").length + exponent <= MAX_DIGITS;
    return fits ? BigInt(digits) * 10n ** BigInt(exponent) : new LosslessNumber(text);
  }
  const nearest = partsOf(String(number));
  return nearest.digits === digits && nearest.exponent === exponent ? number : new LosslessNumber(text);
}

/** The number is its digits times ten to its exponent. */
function partsOf(text: string): { digits: string; exponent: number } {
  const [mantissa = "", power = "0"] = text.toLowerCase().split("e");
  const [whole = "", fraction = ""] = mantissa.split(".");
  return { digits: (whole + fraction).replace(/^(-?)0+(?=.)/, "$1"), exponent: Number(power) - fraction.length };
}

/** The JSON of an answer, and the `format` under which a node reads it. A string is text. */
export function answerOf(answer: unknown): { json: string; format?: "text" } {
  if (typeof answer !== "string") return { json: toJson(answer) };
  if (/\p{Surrogate}/u.test(answer)) throw new TypeError("Half of a surrogate pair is not text.");
  return { json: toJson(answer), format: "text" };
}
