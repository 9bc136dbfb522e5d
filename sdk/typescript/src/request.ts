import { AttemptFailedError } from "./errors.js";
import { fromJson } from "./json.js";

/** The parts of a call's request that are not its body. */
export interface Http {
  readonly method: string;
  /** The values of the names that the operation has in braces. */
  readonly path: Readonly<Record<string, string>>;
  readonly query: URLSearchParams;
  /** By their names in lower case. Several values are joined by a comma and a space. */
  readonly headers: Readonly<Record<string, string>>;
}

/** A call's request, whether it was pushed or pulled. */
export interface Incoming {
  operation: string;
  method: string;
  /** The path below the service's address, and the query. */
  target: string;
  headers: Record<string, string>;
  /** The headers in which the workflow has put values. A confirm or a release has none of its own. */
  ownHeaders: string[];
  /** The body as it was sent, or the value of one that the cluster has written as JSON. */
  body: { text: string } | { value: unknown };
}

const PLACEHOLDER = /\{\w+}/g;

/** The values of an operation's placeholders in a path, or undefined if that is not this operation's. */
export function matchPath(operation: string, path: string): Record<string, string> | undefined {
  const literals = operation.split(PLACEHOLDER).map((it) => it.replace(/[^\w]/g, "\\$&"));
  const found = new RegExp(`^${literals.join("([^/]+)")}$`).exec(path);
  if (!found) return undefined;
  const names = (operation.match(PLACEHOLDER) ?? []).map((it) => it.slice(1, -1));
  return Object.fromEntries(names.map((name, at) => [name, decodeURIComponent(found[at + 1]!)]));
}

export function pathOf(target: string): string {
  return target.split("?", 1)[0]!;
}

export function httpOf({ operation, method, target, headers }: Incoming): Http {
  const path = pathOf(target);
  const query = new URLSearchParams(target.slice(path.length));
  return { method, path: matchPath(operation, path) ?? {}, query, headers };
}

/** Fails an attempt whose handler would act on the body alone, although the request has more. */
export function requireOnlyBody({ path, query }: Http, { ownHeaders }: Incoming): void {
  const names = [...new Set([...Object.keys(path), ...query.keys(), ...ownHeaders])];
  if (names.length > 0) {
    throw new AttemptFailedError(
      400,
      `The request has ${names.join(", ")} outside its body. Register the handler with readsHttp, and read call.http.`,
    );
  }
}

/** The declared type says whether the body is JSON or text. A request without one is null. */
export function bodyOf({ body, headers }: Incoming): unknown {
  if ("value" in body) return body.value;
  const type = headers["content-type"];
  if (type !== undefined && !/^[^;]*[/+]json\s*(;|$)/i.test(type)) return body.text;
  try {
    return body.text === "" ? null : fromJson(body.text.replace(/^\uFEFF/, ""));
  } catch (error) {
    throw new AttemptFailedError(400, `The request is not JSON: ${(error as Error).message}`);
  }
}
