// Where the cluster's calls come in. It has a thread of its own: behind the clients' work, new connections waited
// for seconds to be accepted, and a first send then looked like a late repeat.
import { once } from 'node:events';
import http from 'node:http';
import { text } from 'node:stream/consumers';
import { isMainThread, parentPort, Worker } from 'node:worker_threads';
import { now } from './basics.mjs';
import { OUTSIDE, parsed } from './http.mjs';

const PORT = 28400;

/** Returns the services' base URL. `onCall` gets each call, and the means to end it. */
export async function serve(onCall) {
  const door = new Worker(new URL(import.meta.url));
  await once(door, 'message');
  door.on('message', ({ number, call }) =>
    onCall(call, {
      respond: (status, body, headers) => door.postMessage({ number, status, body, headers }),
      hangUp: () => door.postMessage({ number }),
    }),
  );
  return `http://${OUTSIDE}:${PORT}`;
}

function keepDoor() {
  const open = new Map();
  let calls = 0;

  const server = http.createServer({ requestTimeout: 0, keepAliveTimeout: 0 }, async (request, response) => {
    const arrived = now();
    const bytes = await text(request).catch(() => null);
    if (bytes === null) return;
    const { 'fermata-workflow': workflow, 'idempotency-key': key, 'fermata-reply-token': token } = request.headers;
    const call = { arrived, method: request.method, path: request.url, workflow, key, token, bytes, request: parsed(bytes) };
    open.set(++calls, response);
    parentPort.postMessage({ number: calls, call });
  });
  server.listen({ host: OUTSIDE, port: PORT, backlog: 4096 }, () => parentPort.postMessage('open'));

  parentPort.on('message', ({ number, status, body, headers }) => {
    const response = open.get(number);
    open.delete(number);
    if (!status) return response?.destroy();
    response?.writeHead(status, { 'content-type': 'application/json', ...headers });
    response?.end(typeof body === 'string' ? body : JSON.stringify(body));
  });
}

if (!isMainThread) keepDoor();
