// What both peers share of Tidewell's purchase: its outside calls, and how it decides.
import http2 from "node:http2";
import { Pool } from "undici";

const stubs = new URL(process.env.STUBS); // h2c://HOST:PORT, or http://HOST:PORT for HTTP/1.1
const post = (stubs.protocol === "h2c:" ? overHttp2 : overHttp1)(`http://${stubs.host}`);

export const readBody = (stream) =>
  new Promise((resolve, reject) => {
    let text = "";
    stream.setEncoding("utf8");
    stream.on("data", (chunk) => (text += chunk));
    stream.on("end", () => resolve(text)).on("error", reject);
  });

function overHttp2(origin) {
  let session;
  const connect = () =>
    http2
      .connect(origin, { maxSessionMemory: 1000, peerMaxConcurrentStreams: 100_000 })
      .on("error", () => {}); // Its streams fail too, and the peer retries their steps.
  return async (path, headers, body) => {
    if (!session || session.closed || session.destroyed) session = connect();
    const stream = session.request({ ":method": "POST", ":path": path, ...headers });
    let status;
    stream.on("response", (head) => (status = head[":status"])).end(body);
    const text = await readBody(stream);
    return { status, text };
  };
}

function overHttp1(origin) {
  const pool = new Pool(origin, { connections: 512, keepAliveTimeout: 600_000, allowH2: false });
  return async (path, headers, body) => {
    const response = await pool.request({ method: "POST", path, headers, body });
    return { status: response.statusCode, text: await response.body.text() };
  };
}

async function call(order, name, path, request, token = "none") {
  const headers = {
    "content-type": "application/json",
    "idempotency-key": `${order}/${name}`,
    "fermata-workflow": order,
    "fermata-reply-token": token,
  };
  const { status, text } = await post(path, headers, JSON.stringify(request));
  if (status !== 200 && status !== 202) throw new Error(`${path} answered ${status}: ${text}`);
  return text ? JSON.parse(text) : null;
}

/**
 * A purchase's calls, as [name, function] pairs that a peer runs as durable steps, all at once.
 * The approver only takes the request, and later posts its verdict with the token.
 */
export function callsOf(order, { buyer, lines, suppliers }, token) {
  const listValue = lines.reduce((sum, line) => sum + line.quantity * line.price, 0);
  const summary = { order, buyer, listValue };
  const step = (name, ...rest) => [name, () => call(order, name, ...rest)];
  return [
    step("approve", "/approver/approve", summary, token),
    step("check", "/credit/check", summary),
    ...suppliers.map(({ name }) => step(name, "/supplier/quote", { order, supplier: name, lines })),
  ];
}

const aborted = (id, reason) => ({ id, state: "aborted", reason });
export const committed = (id, result) => ({ id, state: "committed", result });

/** The status that a purchase ends with if stock and escrow suffice, given its calls' answers. */
export function decide(order, { lines, suppliers }, verdict, [, rating, ...quotes]) {
  if (!verdict.approved) return aborted(order, "rejected");
  if (!rating.ok) return aborted(order, "no-credit");
  const amount = Math.min(...quotes.map((quote) => quote.amount));
  return committed(order, {
    order,
    lines,
    amount,
    supplier: suppliers[quotes.findIndex((quote) => quote.amount === amount)].name,
    quotes: quotes.map((quote) => quote.ref),
    credit: rating.ref,
    approval: verdict.ref,
  });
}

/** The answer to a read, given the balance of each account that it asked for. */
export const page = (queries, balances) => ({
  results: queries.map(({ key }, i) => [{ key, tuple: {}, count: balances[i] }]),
});
