// The purchase as a DBOS workflow, behind the few routes of Fermata's API that the driver needs.
import http2 from "node:http2";
import { DBOS } from "@dbos-inc/dbos-sdk";
import pg from "pg";
import { callsOf, committed, decide, page, readBody } from "../tidewell.js";

const { DATABASE, PORT } = process.env;
const books = new pg.Pool({ connectionString: DATABASE, max: 4, idleTimeoutMillis: 0 });
const sql = async (name, text, ...values) => (await books.query({ name, text, values })).rows;

const purchase = DBOS.registerWorkflow(
  async (input) => {
    const id = DBOS.workflowID;
    const branches = await Promise.allSettled([
      DBOS.recv("approval", { timeoutSeconds: input.approvalTimeoutMs / 1000 }),
      ...callsOf(id, input, id).map(([name, call]) => DBOS.runStep(call, { name, retriesAllowed: true })),
    ]);
    const failed = branches.find((branch) => branch.status === "rejected");
    if (failed) throw failed.reason;
    const [verdict, ...answers] = branches.map((branch) => branch.value);
    const status = decide(id, input, verdict, answers);
    if (status.result) {
      const settle = async () => {
        await sql("settle", "select settle($1, $2, $3)", id, input.buyer, status.result);
      };
      await DBOS.runStep(settle, { name: "settle" });
    }
    return status;
  },
  { name: "purchase" },
);

const routes = {
  // The worker that runs a workflow has its result at once; any other would have to poll for it.
  workflows: async (workflowID, { input }) =>
    (await DBOS.startWorkflow(purchase, { workflowID })(input)).getResult(),

  replies: (id, verdict) => DBOS.send(id, verdict, "approval"),

  async transactions(id, { put }) {
    await sql(
      "open",
      `insert into accounts select * from json_to_recordset($1) as put(channel text, key text, count bigint)
       on conflict do nothing`,
      JSON.stringify(put),
    );
    return committed(id);
  },

  async reads(_, { queries }) {
    const rows = await sql(
      "read",
      `select (select balance from accounts a where a.channel = asked.channel and a.key = asked.key)
       from unnest($1::text[], $2::text[]) as asked(channel, key)`,
      queries.map((query) => query.channel),
      queries.map((query) => query.key),
    );
    return page(queries, rows.map((row) => Number(row.balance)));
  },
};

async function serve(stream, headers) {
  const respond = (status, body) => {
    if (stream.destroyed) return;
    stream.respond({ ":status": status });
    stream.end(body);
  };
  try {
    const [, , route, id] = headers[":path"].split("/");
    respond(200, JSON.stringify(await routes[route](id, JSON.parse(await readBody(stream)))));
  } catch (e) {
    console.error(e);
    respond(500, String(e));
  }
}

DBOS.setConfig({
  name: "peers",
  executorID: `worker-${PORT}`,
  systemDatabaseUrl: DATABASE,
  systemDatabasePoolSize: 40,
  logLevel: "warn",
  enableOTLP: false,
});
await DBOS.launch();
http2.createServer({ maxSessionMemory: 1000 }).on("stream", serve).listen(Number(PORT), "127.0.0.1");
