// The HTTP API of the node that served this page.

export class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
    this.isFinal = status < 500 && status !== 429;
  }
}

export class Unauthorized extends Refusal {}

export class Silence extends Error {
  message = 'This node does not answer. Every other node has this console too.';
}

// One proxy may serve several clusters, each under a path of its own.
const TOKEN = `token ${location.pathname}`;

/**
 * The namespace that this page acts in, or null for the token's own. It stands in the address before the `#`, so every
 * link, bookmark and entry of the history has it, and it cannot change while the page is open.
 */
const NAMESPACE = new URLSearchParams(location.search).get('namespace');

/** Longer than a node works on any request, so that none waits for ever on a dead connection. */
const TIMEOUT_MILLIS = 75_000;

/** Keeps a token for as long as this tab is open. An empty one signs out. */
export function useToken(token) {
  sessionStorage.setItem(TOKEN, token.trim());
}

export const hasToken = () => Boolean(sessionStorage.getItem(TOKEN));

/** Sends a text, and returns the text of the answer. */
export const send = async (...request) => (await exchange(...request)).text;

/** The same with the answer's status. */
export async function exchange(method, path, body, timeoutMillis = TIMEOUT_MILLIS) {
  const request = { method, headers: headers(), body, cache: 'no-store', signal: AbortSignal.timeout(timeoutMillis) };
  const silent = () => Promise.reject(new Silence());
  const response = await fetch(`.${path}`, request).catch(silent);
  const text = await response.text().catch(silent);
  if (!response.ok) {
    const isOfNode = response.headers.get('content-type')?.includes('json');
    const detail = isOfNode ? parse(text).detail : `A proxy answered with status ${response.status}.`;
    throw new (response.status === 401 ? Unauthorized : Refusal)(response.status, detail);
  }
  return { status: response.status, text };
}

function headers() {
  const token = sessionStorage.getItem(TOKEN);
  try {
    return new Headers({
      'content-type': 'application/json',
      ...(token && { authorization: `Bearer ${token}` }),
      ...(NAMESPACE && { 'fermata-namespace': encodeURIComponent(NAMESPACE) }),
    });
  } catch {
    throw new Unauthorized(401, 'That is not a token: it has a character that no token has.');
  }
}

export const ask = async (method, path, body) => parse(await send(method, path, JSON.stringify(body)));

/** An operator's change. Its stamp lets the cluster refuse it if it arrives after a later one. */
export async function change(method, path, body) {
  const { stamp } = await ask('POST', '/v1/stamps');
  return ask(method, `${path}${path.includes('?') ? '&' : '?'}${new URLSearchParams({ stamp })}`, body);
}

export const get = (path) => ask('GET', path);

/** Like JSON.parse, but a number that a double would spell differently, such as 10.50, is written again as it came. */
export function parse(text) {
  return JSON.parse(text, (_, value, context) =>
    typeof value === 'number' && context && String(value) !== context.source ? JSON.rawJSON(context.source) : value);
}
