import { LosslessNumber, isInteger, parse, stringify } from "lossless-json";

/** A decimal that no `number` can hold. `new Decimal("0.10000000000000000001")` is sent with exactly these digits. */
export { LosslessNumber as Decimal };

/** A number stays a `number` if that has the same value. Otherwise it is a `bigint` or a `Decimal`. */
export function fromJson(text: string): unknown {
  return parse(text, undefined, (digits) => {
    const number = Number(digits);
    if (isInteger(digits)) {
      return Number.isSafeInteger(number) ? number : BigInt(digits);
    }
    const exact = new LosslessNumber(digits);
    return significant(digits) === significant(String(number)) ? number : exact;
  });
}

/** Throws a `TypeError` for a value that JSON would silently turn into another. */
export function toJson(value: unknown): string {
  const text = stringify(value, (_, part: unknown) => {
    if (typeof part === "number" && !Number.isFinite(part)) {
      throw new TypeError(`${part} has no JSON.`);
    }
    if (part instanceof Map || part instanceof Set) {
      throw new TypeError("A Map or a Set has no JSON. Use an object or an array.");
    }
    return part;
  });
  if (text === undefined) {
    throw new TypeError(`A value of the type ${typeof value} has no JSON.`);
  }
  return text;
}

function significant(digits: string): string {
  return digits.replace(/e.*|[-.]/gi, "").replace(/^0+|0+$/g, "");
}
