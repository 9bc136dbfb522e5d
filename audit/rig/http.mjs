// HTTP/1.1 as a client.
import http from 'node:http';
import { text } from 'node:stream/consumers';

// Not a node's address, so no cut between nodes ever touches clients or services.
export const OUTSIDE = '127.0.0.1';
const agent = new http.Agent({ keepAlive: true, localAddress: OUTSIDE });

/** Never throws: a lost connection has the status 0. A string or a buffer is sent as it is. */
export function exchange(base, method, path, body, { timeout = 12_000, headers = {} } = {}) {
  const raw = typeof body === 'string' || Buffer.isBuffer(body);
  const options = {
    agent,
    method,
    path,
    headers: { 'content-type': 'application/json', ...headers },
    signal: AbortSignal.timeout(timeout),
  };
  return new Promise((resolve) => {
    const lost = (error) => resolve({ status: 0, headers: {}, answer: error.code });
    const request = http.request(base, options, (response) => {
      const { statusCode: status, headers } = response;
      text(response).then((body) => resolve({ status, headers, answer: parsed(body) }), lost);
    });
    request.on('error', lost).end(raw ? body : JSON.stringify(body));
  });
}

export const isUnknown = ({ status }) => status === 0 || status >= 500;

export function parsed(body) {
  try {
    return JSON.parse(body);
  } catch {
    return body;
  }
}
