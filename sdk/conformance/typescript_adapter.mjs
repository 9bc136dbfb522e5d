// Lets the conformance cases drive the TypeScript package. See adapters.py.
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import * as fermata from "@fermata/client";

const events = [];
const locked = [];
let client, stop, unlocking;

function note(call, what) {
  events.push({ workflow: call.workflowId, call: call.id, key: call.idempotencyKey, what });
}

function fail(...terms) {
  throw new fermata.AttemptFailedError(...terms);
}

const handlers = {
  echo: (request) => request,
  flaky: (request, _, isFirst) => (isFirst ? fail(503, "not yet", { retryAfterSeconds: 1 }) : request),
  refuse: () => fail(422, "no"),
  crash: () => Promise.reject(new Error("password=hunter2")),
  stall: (request, _, isFirst) => sleep(isFirst ? 5_000 : 0, request),
  fatal: () => Promise.reject(null),
  bloat: () => fail(422, "x".repeat(2 << 20), { retryAfterSeconds: -5 }),
  letter: (text) => text,
  locked: (request) => new Promise((resolve) => locked.push(() => resolve(request))),
  hog: async (request) => {
    // Each read of a pipe that has no writer holds one of the four threads that also look names up.
    const pipe = `${mkdtempSync(`${process.env.FERMATA_SDK_INSTALLED}/hog`)}/pipe`;
    execFileSync("mkfifo", [pipe]);
    const reads = [1, 2, 3, 4].map(() => readFile(pipe));
    spawn("sh", ["-c", `sleep ${request.whole}; sleep 1 >"$0"`, pipe]);
    await Promise.all(reads);
    return request;
  },
  garble: () => ({ whole: "none" }),
  later: (_, call) => note(call, `token ${call.answerLater()}`),
  slow: async (request, call) => {
    await sleep(1000 * request.whole, undefined, { signal: call.signal }).catch(() => {});
    note(call, call.signal.aborted ? "cancelled" : "finished");
    return request;
  },
};

function serviceNamed(name) {
  const service = new fermata.Service(name).participant("vote", {
    prepare: (request, call) => {
      note(call, "vote");
      unlocking = request.text === "unlock" ? call.id : unlocking;
      return request.text === "no" ? fail(422, "no") : request;
    },
    confirm: (call) => {
      note(call, "vote/confirm");
      if (call.id === unlocking) locked.splice(0).forEach((unlock) => unlock());
      return new Map(); // What a confirm returns is no answer.
    },
    release: (call) => note(call, "vote/release"),
  });
  for (const [operation, handler] of Object.entries(handlers)) {
    service.on(operation, (request, call) => {
      const isFirst = !events.some((event) => event.call === call.id);
      note(call, operation);
      return handler(request, call, isFirst);
    });
  }
  const refund = ({ reason }, { http }) =>
    `${http.path.order} ${http.query.get("cents")} ${http.headers["x-dry-run"]} ${reason}`;
  return service.on("orders/{order}/refund", refund, { readsHttp: true });
}

const ops = {
  connect: async ({ urls, patience, authority, token }) => {
    await client?.close();
    client = new fermata.Client({ urls, patienceMs: 1000 * patience, authority, token });
  },
  start: async ({ id, name, value }) => (await client.start(id, name, value)).state,
  run: ({ id, name, value }) => client.run(id, name, value),
  result: ({ id }) => client.result(id),
  status: async ({ id }) => (await client.status(id)).state,
  cancel: async ({ id }) => (await client.cancel(id)).state,
  send: ({ id, name, value }) => client.send(id, "inbox", name, value),
  ask: ({ id, name, value }) => client.ask(id, "inbox", name, value),
  transact: async ({ id, value }) => (await client.transact(id, value)).state,
  read: async ({ name }) => (await client.read([{ channel: name }])).results[0],
  page: ({ name, id }) =>
    client.page({ channel: name, where: { n: { below: 3000 } }, order: "-n" }, { limit: 4, after: id }),
  count: ({ name }) => client.count({ state: "running", labels: { group: name } }),
  list: async ({ name }) => {
    const ids = [];
    for await (const status of client.list({ state: "running", labels: { group: name }, limit: 2 }))
      ids.push(status.id);
    return ids;
  },
  changes: async ({ id, name }) => (await client.changes(name, { after: id }).next()).value.changes,
  reply: ({ name, value }) => client.reply(name, value),
  events: () => events,
  new_id: fermata.timedId,
  work: ({ name, lease }) => {
    const worker = client.work(serviceNamed(name), { concurrency: 4, leaseMs: 1000 * lease });
    stop = () => worker.stop();
  },
  listen: async ({ name, port, secret }) => {
    const server = createServer(fermata.listener(serviceNamed(name), { secrets: [secret] }));
    await new Promise((resolve) => server.listen(port, "127.0.0.1", resolve));
    stop = () => new Promise((resolve) => server.close(resolve).closeAllConnections());
  },
  stop: () => stop(),
};

async function outcomeOf(command) {
  try {
    return { ok: (await ops[command.op](command)) ?? true };
  } catch (error) {
    if (error instanceof fermata.RefusedError) return { refused: error.status };
    if (error instanceof fermata.UnknownOutcomeError) return { unknown: true };
    if (error instanceof fermata.WorkflowAbortedError) return { aborted: error.reason };
    throw error;
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(fermata.toJson(await outcomeOf(fermata.fromJson(line))));
}
