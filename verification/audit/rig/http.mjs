// HTTP/1.1 and HTTP/2 as a client.
import http from 'node:http';
import http2 from 'node:http2';
import { text } from 'node:stream/consumers';

// Not a node's address, so no cut between nodes ever touches clients or services.
export const OUTSIDE = '127.0.0.1';
const loopbackAgent = new http.Agent({ keepAlive: true, localAddress: OUTSIDE });
const networkAgent = new http.Agent({ keepAlive: true });
const sessions = new Map();

const STAMPED = /^\/v1\/admin\/(programs|drains|read-only|pauses|migrations|triggers|trigger-pauses|calls|grants|shards|preferred-zones|archive)\b/;

/** Like `exchangeAsIs`, but an operator's change first gets its stamp, as the manual says. */
export async function exchange(base, method, path, body, options) {
  if (method === 'GET' || !STAMPED.test(path) || options?.unstamped) return exchangeAsIs(base, method, path, body, options);
  const stamped = await exchangeAsIs(base, 'POST', '/v1/stamps', undefined, options);
  if (stamped.status === 404) return exchangeAsIs(base, method, path, body, options); // An earlier release, before its upgrade.
  if (stamped.status !== 200) return stamped;
  return exchangeAsIs(base, method, `${path}${path.includes('?') ? '&' : '?'}stamp=${stamped.answer.stamp}`, body, options);
}

/** Never throws: a lost connection has the status 0. A string or a buffer is sent as it is. */
function exchangeAsIs(base, method, path, body, { timeout = 12_000, headers = {}, version = 1 } = {}) {
  const raw = typeof body === 'string' || Buffer.isBuffer(body);
  const head = {
    method,
    path,
    headers: { 'content-type': 'application/json', ...headers },
    signal: AbortSignal.timeout(timeout),
  };
  return new Promise((resolve) => {
    const lost = (error) => resolve({ status: 0, headers: {}, answer: error.code });
    const onResponse = (status, headers, stream) =>
      text(stream).then((body) => {
        // An HTTP/2 stream that is cut short may end as if it were whole.
        if (stream.rstCode) return lost({ code: `reset ${stream.rstCode}` });
        resolve({ status, headers, answer: parsed(body) });
      }, lost);
    const open = version === 1 ? openRequest : openStream;
    open(base, head, onResponse, lost).on('error', lost).end(raw ? body : JSON.stringify(body));
  });
}

function openRequest(base, head, onResponse) {
  const agent = base.startsWith('http://127.') ? loopbackAgent : networkAgent;
  return http.request(base, { agent, ...head }, (response) => onResponse(response.statusCode, response.headers, response));
}

function openStream(base, { method, path, headers, signal }, onResponse, lost) {
  const head = { ':method': method, ':path': path, ...headers };
  const stream = sessionTo(base).request(head, { signal, endStream: false });
  const unanswered = () => lost({ code: 'closed' });
  stream.on('close', unanswered);
  return stream.on('response', (fields) => onResponse(fields[':status'], fields, stream.off('close', unanswered)));
}

function sessionTo(base) {
  const known = sessions.get(base);
  if (known && !known.closed && !known.destroyed) return known;
  const session = http2.connect(base, { maxSessionMemory: 1000 }).on('error', () => {});
  sessions.set(base, session);
  return session;
}

export const isUnknown = ({ status }) => status === 0 || status >= 500;

export function parsed(body) {
  try {
    return JSON.parse(body);
  } catch {
    return body;
  }
}
