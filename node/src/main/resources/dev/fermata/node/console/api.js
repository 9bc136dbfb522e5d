// The HTTP API of the node that served this page.

export class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.isFinal = status < 500 && status !== 429;
  }
}

export class Unauthorized extends Refusal {}

// One proxy may serve several clusters, each under a path of its own.
const TOKEN = `token ${location.pathname}`;

/** Keeps a token for as long as this tab is open. */
export function useToken(token) {
  sessionStorage.setItem(TOKEN, token.trim());
}

export async function ask(method, path, body) {
  const token = sessionStorage.getItem(TOKEN);
  const headers = { 'content-type': 'application/json' };
  if (token) headers.authorization = `Bearer ${token}`;
  const response = await fetch(`.${path}`, { method, headers, body: JSON.stringify(body) }).catch(() => {
    throw new Error('This node does not answer. Every other node has this console too.');
  });
  const text = await response.text();
  if (!response.ok) {
    const isOfNode = response.headers.get('content-type')?.includes('json');
    const detail = isOfNode ? parse(text).detail : `A proxy answered with status ${response.status}.`;
    throw new (response.status === 401 ? Unauthorized : Refusal)(response.status, detail);
  }
  return parse(text);
}

/** An operator's change. Its stamp lets the cluster refuse it if it arrives after a later one. */
export async function change(method, path, body) {
  const { stamp } = await ask('POST', '/v1/stamps');
  return ask(method, `${path}${path.includes('?') ? '&' : '?'}${new URLSearchParams({ stamp })}`, body);
}

export const get = (path) => ask('GET', path);

/** Like JSON.parse, but a number that is too large or too precise for a double is written again as it came. */
export function parse(text) {
  return JSON.parse(text, (_, value, context) =>
    typeof value === 'number' && context && !isExact(value, context.source)
      ? JSON.rawJSON(context.source)
      : value);
}

function isExact(value, source) {
  return Math.abs(value) <= Number.MAX_SAFE_INTEGER && significantDigits(String(value)) === significantDigits(source);
}

function significantDigits(number) {
  return number.replace(/e.*|\D/gi, '').match(/[1-9](\d*[1-9])?/)?.[0];
}
