// Where the cluster's calls come in. It has a thread of its own: behind the clients' work, new connections waited
// for seconds to be accepted, and a first send then looked like a late repeat.
import { once } from 'node:events';
import http from 'node:http';
import http2 from 'node:http2';
import { text } from 'node:stream/consumers';
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads';
import { now } from './basics.mjs';
import { OUTSIDE, parsed } from './http.mjs';

/** Returns the services' base URL for each version of HTTP. `onCall` gets each call, and the means to end it. */
export async function serve(onCall, { host, port } = { host: OUTSIDE, port: 28400 }) {
  const door = new Worker(new URL(import.meta.url), { workerData: { host, port } });
  await once(door, 'message');
  door.on('message', ({ number, call }) =>
    onCall(call, {
      respond: (status, body, headers) => door.postMessage({ number, status, body, headers }),
      hangUp: () => door.postMessage({ number }),
    }),
  );
  return { http: `http://${host}:${port}`, h2c: `h2c://${host}:${port + 1}` };
}

async function keepDoor({ host, port }) {
  const open = new Map();
  let calls = 0;

  async function onRequest(request, response) {
    const arrived = now();
    const bytes = await text(request).catch(() => null);
    // The body of an HTTP/2 request that is cut short just ends.
    if (bytes === null || (request.aborted && parsed(bytes) === bytes)) return;
    const { 'fermata-workflow': workflow, 'fermata-call': name, 'idempotency-key': key, 'fermata-reply-token': token, authorization } = request.headers;
    const { method, url: path, httpVersionMajor: version } = request;
    const call = { arrived, version, method, path, workflow, name, key, token, authorization, bytes, request: parsed(bytes) };
    open.set(++calls, response);
    parentPort.postMessage({ number: calls, call });
  }
  const servers = [
    http.createServer({ requestTimeout: 0, keepAliveTimeout: 0 }, onRequest),
    // Each hang-up resets a stream, and many of those must not look like an attack.
    http2.createServer({ maxSessionMemory: 1000, streamResetBurst: 1e6, streamResetRate: 1e6 }, onRequest),
  ];
  await Promise.all(servers.map((server, index) => once(server.listen({ host, port: port + index, backlog: 4096 }), 'listening')));
  parentPort.postMessage('open');

  parentPort.on('message', ({ number, status, body, headers }) => {
    const response = open.get(number);
    open.delete(number);
    if (!status) return response?.destroy();
    response?.writeHead(status, { 'content-type': 'application/json', ...headers });
    response?.end(typeof body === 'string' || body instanceof Uint8Array ? body : JSON.stringify(body));
  });
}

if (!isMainThread) keepDoor(workerData);
