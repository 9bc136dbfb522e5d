import { createHash, timingSafeEqual } from "node:crypto";
import type { IncomingMessage, RequestListener } from "node:http";
import { AttemptFailedError } from "./errors.js";
import { fromJson } from "./json.js";
import { type Incoming, pathOf } from "./request.js";
import { type Outcome, type Served, failure } from "./service.js";

export interface ListenerOptions {
  /**
   * The bearer tokens that the nodes may send, of at least 16 characters each: see `--service-headers`. Give two while
   * you replace one. "none" lets whoever can connect call the service.
   */
  secrets: string[] | "none";
}

/** A confirm or a release carries both a request and an answer, of up to 1 MiB each. */
const MAX_REQUEST_BYTES = 4 << 20;

/** Serves a service's pushed calls at `/OPERATION`. Give it to `http.createServer`, or mount it before any body parser. */
export function listener(service: Served, { secrets }: ListenerOptions): RequestListener {
  if (secrets !== "none" && (secrets.length === 0 || secrets.some((secret) => secret.length < 16))) {
    throw new TypeError('Give secrets of at least 16 characters, or "none".');
  }
  const admits = (header = "") =>
    secrets === "none" || secrets.some((it) => timingSafeEqual(digest(`Bearer ${it}`), digest(header)));
  return (request, response) => {
    const closed = new AbortController();
    response.on("close", () => response.writableEnded || closed.abort());
    const attempt = admits(request.headers.authorization)
      ? serve(service, request, closed.signal)
      : Promise.reject(
          new AttemptFailedError(401, "Give the nodes one of this service's secrets with --service-headers."),
        );
    void attempt
      .catch((error: Error) =>
        failure(error instanceof AttemptFailedError ? error : new AttemptFailedError(400, error.message)),
      )
      .then(({ status, json, format, retryAfter, busy }) => {
        if (retryAfter) response.setHeader("retry-after", retryAfter);
        if (busy) response.setHeader("fermata-busy", "true");
        response.writeHead(status, { "content-type": format ? "text/plain; charset=utf-8" : "application/json" });
        response.end(format ? fromJson(json!) : json);
      });
  };
}

async function serve(service: Served, request: IncomingMessage, signal: AbortSignal): Promise<Outcome> {
  const optional = (name: string) => request.headers[name]?.toString();
  const header = (name: string) => {
    const value = optional(name);
    if (value === undefined) throw new AttemptFailedError(400, `A workflow's call has the header ${name}.`);
    return value;
  };
  const token = header("fermata-reply-token");
  const target = (request.url ?? "/").slice(1);
  const incoming: Incoming = {
    operation: service.operationAt(pathOf(target)),
    method: request.method ?? "POST",
    target,
    headers: Object.fromEntries(Object.keys(request.headers).map((name) => [name, header(name)])),
    ownHeaders: optional("fermata-headers")?.split(", ") ?? [],
    body: { text: await bodyOf(request) },
  };
  return service.attempt(incoming, token, {
    id: header("fermata-call"),
    idempotencyKey: optional("idempotency-key") ?? header("fermata-call"),
    workflowId: workflowOf(token),
    namespace: optional("fermata-namespace") ?? "default",
    traceparent: optional("traceparent"),
    signal,
  });
}

async function bodyOf(request: IncomingMessage): Promise<string> {
  const chunks: Buffer[] = [];
  let bytes = 0;
  for await (const chunk of request as AsyncIterable<Buffer>) {
    bytes += chunk.length;
    if (bytes > MAX_REQUEST_BYTES) throw new AttemptFailedError(413, "A request may have 4 MiB at most.");
    chunks.push(chunk);
  }
  return Buffer.concat(chunks).toString();
}

/** A token has 16 bytes of the call's key, perhaps a namespace that ends with U+000F, and then the id as it is. */
function workflowOf(token: string): string {
  const stored = Buffer.from(token, "base64url").subarray(16).toString();
  return stored.slice(stored.indexOf("\x0f") + 1);
}

function digest(text: string): Buffer {
  return createHash("sha256").update(text).digest();
}
